# Four commands misled the operator

Found by testers (models), by hand. The tests are in `tests/cluster/test_operators_folder.py`, and that of `init` is
`test_init_says_when_separate_machines_are_given_no_place_for_backups`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `init` warned only of "no backups" for a cluster that would take no data | The warning did not look at `require_bundle` | It does |
| `add` said "start n2 first" while n2 ran and was kept out | Both look `added` | It gives the node's own problem |
| `remove --wait` said "its key is destroyed" with `encrypt=false` | One text for both | It says to destroy the disk |
| After a 503 of `add`, `remove` did not know the endorsed folder | A 503 may hide a success, so the folder stays | `remove` deletes a folder of this cluster that it has not admitted and that has no data |
