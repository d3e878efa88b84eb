# A search of six shards always asked the same replica

**How it showed.** Six nodes held one tenant on twelve shards, and clients asked them all alike. One node made 1,758 searches of its shards, and another 593.

**Cause.** Replicas take turns, and each shard of a search took a turn. The first shard's replica then got all six, and after six turns among three replicas it was first again.

**Fix.** A search takes one turn. The nodes then made between 1,123 and 1,231.

**Tests.** `tests/simulation/reads/test_forwarding.py`.
