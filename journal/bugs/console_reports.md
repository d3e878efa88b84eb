# Six faults of the console's reports

**Found by.** A tester (a model), by hand in a browser.

**How it showed.** The preview called an open erasure "already erased". A batch with repeats was counted in three ways, and
only 200 misses were named. A second preview was dropped, a failure after leaving the page was never shown, and signing out
could call the token revoked. A reload with no majority signed the user out. The Cluster page filled the audit trail with
refusals. An error named the wrong line, ids that differ in invisible characters looked alike, and pages overflowed a phone.

**Cause.** Replies were not tied to their questions or to the token that asked, the page counted lines where the node counts
people, and any error of `whoami` was taken for a bad token.

**Fix.** Replies go through `answering`, and a 401 counts only for the token in use. The page takes the node's count of
targets, names every miss, spells ids out, and says "already blocked". Progress takes its total from one call, and counts
the last state first. A failure after leaving is shown above every page.

**Test.** `tests/console/test_slow_links.py`. `test_a_typo_that_was_blocked_is_not_later_called_erased` now expects the new
words.

**Cost.** Nothing that was measured.
