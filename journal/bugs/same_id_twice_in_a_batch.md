# A resend reversed two writes of one id

- **Found by** a tester (a model), by reading.
- **How it showed.** A batch over HTTP named an id twice, 64 or more places apart, while the bundle was away. The first
  write was `unavailable` and the second `stored`, so sending the first again left the older content.
- **Cause.** Each write of a batch got its result by itself.
- **Fix.** Once a write of an id must go again, so must every later write of that id in the call.
- **Test.** `test_a_later_write_of_an_id_goes_again_with_an_earlier_one_that_must` in
  `tests/simulation/writes/test_late_writes.py`.
- **Cost.** None.
