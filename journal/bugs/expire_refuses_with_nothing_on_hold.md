# `expire` refused a legal hold that nothing was under

**Found by** a tester (a model), with `expire_refuses_with_nothing_on_hold.py`.

**How it showed.** A filter with `"hold": {"$ne": true}` was refused once the last hold had been lifted.

**Cause.** The fix for mistyped values refuses a negated value that no record has, and did not spare truth values.

**Fix.** A truth value cannot be mistyped, so it is not looked for. The checks of the key and of the value's type still apply.

**Test.** `test_records_expire_while_none_is_on_hold`

**Cost.** None.
