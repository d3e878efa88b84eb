# Calls that were given up were logged as unhandled errors

**Found by** a tester (a model), once, in a steward's log after a storm.

**How it showed.** Two errors with no frames, as two nodes came back.

**Cause.** `attempt_all` sends its calls at once and wraps each in a task. If its caller is cancelled before those begin,
nobody takes their failures. We found that by reading, and cannot be sure that it is what the tester saw.

**Fix.** It cancels the calls.

**Test.** `test_calls_that_are_given_up_at_once_leave_no_unhandled_error`.

**Cost.** Nothing.
