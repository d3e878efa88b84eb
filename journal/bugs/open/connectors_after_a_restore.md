# Three faults of the bridge and the purger after a restore

**Found by** a tester (a model), each in two runs of two. None has a test yet.

| Script | How it shows | Cause, and what to try |
| --- | --- | --- |
| `bridge_never_says_request_is_lost` | A restore with `--trust-backup` forgets a request. Its case stays `in_progress` with no problem, while she is served. | `Relay._judge` does nothing if the request is unknown and the case is not `unmatched`. Give it the problem `lost`, and file it again. |
| `running_purger_ignores_new_file` | After a restore on other addresses and a new `custodian add`, the purger calls the lost nodes until it is restarted. | `_purge` in `cli/custodians.py` reads the file again only on `WrongStore`. Do so after any failure. |
| `row_outlives_higher_deletion_after_restore` | A record is deleted at revision 2, redacted back at 3, restored, and deleted at 4. Its row of revision 3 stays, hidden, until a second deletion. | Probably `lives.may_follow_lost_write` goes by the life even where the revisions decide. |
