# `efface up` made logs that every user could read

**Found by.** A tester (a model), with the script `up_logs_world_readable`.

**How it showed.** They were 0644 in a folder of 0755.

**Cause.** The folder was made under the caller's umask.

**Fix.** Each start makes the folder 0700.

**Test.** `test_only_its_own_user_can_read_the_logs_also_in_a_folder_of_an_earlier_release` in `tests/node/test_local.py`.

**Cost.** Nothing that was measured.
