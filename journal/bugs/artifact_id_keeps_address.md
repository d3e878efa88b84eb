# A rebuilt artifact kept an erased address in its id

**How it showed.** `notes on ada@example.com` was made from her record and a bystander's. After her erasure it was rebuilt under the
same id, and every search that found it showed her address.

**Options.** The report already listed such artifacts, but no call deletes one. A new call would leave the leak to the operator.
Renaming the artifact would break its children's lineage and its owner's next post.

**Fix.** An erased artifact whose id holds an erased address is not rebuilt (`door.can_rebuild`). Its children are rebuilt without it.
A build can come before the purge, so `jobs/leases.py` asks the same question; the first try, which changed only the purge, missed that.

**Cost.** The bystanders in that artifact lose it until it is posted under another id. An artifact with such an id that was made from none
of the person's records is not reached by the erasure, and stays in the list of remains.

**Tests.** `tests/simulation/test_artifact_ids.py`.
