# One result ended the worker

- **Found by** a tester (a model), with the script `worker_dies_of_one_result`.
- **How it showed.** A function returned text with half an emoji, or a subclass of `str`. `Worker.run()` ended, and the
  jobs leased with it were not done.
- **Cause.** Results were encoded when they were handed in, outside the handling of a failed function.
- **Fix.** They are encoded as part of the call of the function, so only that job fails. A subclass of `str` is taken as
  text.
- **Test.** `test_a_result_that_cannot_be_sent_fails_its_own_job` in `tests/client/test_worker.py`.
- **Cost.** Results are encoded twice.
