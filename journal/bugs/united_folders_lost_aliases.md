# Folders from both sides of a give-up lost a subject's aliases

Found by a tester (a model), by reading each place that builds a record's detail anew.

**How it showed.** After such a restore her address matched nobody in that tenant, while her records were served. A request was then
`complete` if she was in another tenant too.

**Cause.** The restore unites a record's versions into a new one, which had no aliases. Its version outranked the facts, so their
replay left it alone.

**Fix.** The united version has the aliases with the highest revision, and among equal ones those of the latest side.

**Tests.** `test_folders_from_both_sides_of_a_give_up_keep_her_last_aliases`.
