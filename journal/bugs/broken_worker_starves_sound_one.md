# Broken workers kept jobs from a sound one for minutes

- **Found by** a tester (a model), with the script `broken_worker_starves_sound_one`.
- **How it showed.** Beside 1 to 3 workers whose model was down, up to 11 of 200 tickets had no vector after two minutes,
  and the sound worker was idle.
- **Cause.** Each failure doubled the job's pause, and the broken workers were as likely to win it again.
- **Options.** A shorter pause still leaves it to chance, and does nothing against a worker that lets its leases run out.
- **Fix.** A job that has failed is kept from a worker that has failed three times in a row, if another has succeeded
  since then and within a minute. It still gets new jobs, so it can show that it is well again. The script takes 14 s.
- **Test.** `test_a_broken_worker_that_always_asks_first_keeps_no_job_from_a_sound_one`
- **Cost.** If the sound worker leaves just as the other is mended, such jobs wait for up to a minute.
