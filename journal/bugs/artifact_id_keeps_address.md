# A rebuilt artifact kept an erased address in its id

**How it showed.** `notes on ada@example.com` was made from her record and a bystander's. After her erasure it was rebuilt under the
same id, and every search that found it showed her address.

**Options.** The report already listed such artifacts, but no call deletes one. A new call would leave the leak to the operator.
Renaming the artifact would break its children's lineage and its owner's next post.

**Fix.** An erased artifact whose id holds an erased address is not rebuilt (`door.can_rebuild`). Its children are rebuilt without it.
A build can come before the purge, so `jobs/leases.py` asks the same question; the first try, which changed only the purge, missed that.

**Posting it again.** A tester (a model) posted the same id from living parents, and searches showed the address again. Such a post now gets
`erased` if the id's artifact has been erased or deleted. Refusing every id with an erased address was the other option. But an artifact that
the erasure has left is still served, which `erased` denies, and the reading of an id is a guess that should not bar artifacts that no erasure took.

**Cost.** The bystanders in that artifact lose it until it is posted under another id. An artifact with such an id that was made from none
of the person's records is not reached by the erasure, and stays in the list of remains.

**Tests.** `tests/simulation/lineage/test_artifact_ids.py`.
