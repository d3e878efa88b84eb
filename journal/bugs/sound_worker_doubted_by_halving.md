# A sound worker was doubted for doing half of a job

**Found by** a tester (a model), with the script `sound_worker_doubted_by_halving`. It came with the fix for flaky workers.

**How it showed.** A ticket had one bad chunk among 16. After 420 s it was not set aside, and six good chunks had no vector.
It had taken 15 s.

**Cause.** A worker that fails what is later done is in doubt. The good half of a halved job counted as that job.

**Fix.** Halving a job forgets who has failed it.

**Test.** `test_a_sound_worker_is_not_doubted_for_doing_the_good_half_of_what_it_has_failed`.

**Cost.** Nothing.
