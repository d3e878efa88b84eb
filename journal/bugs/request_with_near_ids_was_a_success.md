# The command and the console called a request with near ids a success

**Found by** a tester (a model), by reading the command.

**How it showed.** `efface request erase --wait` exited 0 with `near` above 0, so a script closed the case while a record that may be hers was served. The console's headline was green.

**Cause.** `near` and `unknown_tenants` were only remarks. The bridge alone stopped at them.

**Fix.** `erase`, `access`, `status` and `data` exit with 1 after their output, the question before an erasure shows the counts, and the headline is a warning.

**Tests.** `test_a_request_that_may_have_left_something_out_fails`, `test_a_request_that_leaves_out_a_near_id_is_not_shown_as_a_success`.

**Cost.** A script that accepts near ids must read `--json` and ignore the exit code.
