# A move deleted the operator's files

Found by a tester (a model), with the script `move_deletes_foreign_files`.

**How it showed.** `efface snapshot move --bundle` to a folder that had its own `keys/`, `log/` or `manifests/` deleted every
file in them, a copy of `recovery.key` too, and exited with 0.

**Cause.** Whatever a listing of those folders gave was taken for the archive's. Reading found the same when a place is left,
in the archive's sweep (any name that starts with a number and a hyphen), in the bundle's `entries/`, and in the claim of a
folder, which removed every `drafts/NUMBER`.

**Fix.** Each listing that leads to a copy or a deletion goes through `own_names`, which passes only whole names of efface's
own form. A writer's drafts lie in `drafts/efface-writer-TURN`. A numbered folder, as earlier releases made them, is removed
only if it holds nothing but drafts. Refusing a place that has such folders was not enough: the operator can add files later.

**Tests.** `test_the_operators_own_files_are_left_alone_in_places_that_are_entered_used_and_left`,
`test_a_claim_removes_drafts_and_none_of_the_operators_files`.

**Cost.** None. With `encrypt=false`, a foreign file inside a slice's own folder still holds up that tenant's erasures, since
it may be a copy of the text. See [foreign_file_blocks_erasure](foreign_file_blocks_erasure.md).
