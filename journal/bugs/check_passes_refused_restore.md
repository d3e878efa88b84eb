# `restore --check` passed a restore that was then refused

Found by a tester (a model), with the script `check_passes_refused_restore`.

**How it showed.** With a recovery manifest destroyed, or the mirror not given, the check said "A restore would work" and exited 0.

**Cause.** It printed every doubt as it does that of a sound copy, and looked no further than the first.

**Fix.** Damage fails the check, in a copy too. So does any other doubt but a copy's, unless `--trust-backup` is given.

**Test.** `test_the_check_of_a_restore_fails_if_the_restore_would_need_the_word`.

**Cost.** A scheduled check of a cluster with mirrors must now be given them.
