# A node was revoked while it still held its key

Found by a tester (a model), with the script `lowered_eviction_keeps_index`.

**How it showed.** n3 was cut off, and `evict_after_s` was lowered from 3,600 to 15. A certificate listed n3 as revoked
while its processes held its key and index.

**Cause.** The voters went by the new value at once, and n3 by the one that it had last heard.

**Fix.** When the setting is lowered, the cluster state keeps the earlier value for each node until that node has started
again or logged `Present`. It does so only once its lease runs on the new value.

The same could happen to a node that had long owed a receipt and was then cut off. It is now revoked for the receipt only
while it is heard.

**Options.** A dead node cannot be told from one that is cut off, since a firewall or a proxy can refuse connections too.
So the wait could be cut short only by a lease of under a minute whatever the setting, and every longer partition would
end with all indexes being loaded again.

**Tests.** `tests/simulation/proof/test_eviction.py`.

**Cost.** Lowering the setting no longer hastens the revocation of a node that is away already; `efface cluster remove`
does. Each node logs one entry after a lowering.
