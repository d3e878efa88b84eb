# A primary of a shard that was given up logged its half-made writes late

**Found by** a tester (a model), with `given_up_primary_logs_late.py`.

**How it showed.** A shard's three nodes, of seven, were cut off under load. The operator gave the shard up, clients wrote again, and
the cut healed. Acknowledged records then got 404. Others made the shard count as lost at the next restart.

**Cause.** The old primary repeats its staged redactions and its new subjects until the log takes them, and nothing tied those
commands to its term. That was sound while "committed" lasted for ever, which a give-up ends. A late `Redact` retired the key of the
new version, and a late `LogSubjects` named a subject that the refilled record lacked.

**Fix.** A primary's proposal carries its term, and the node that appends refuses it once the shard has a later one. That node has
every entry up to the tip, and its compare-and-swap fails otherwise, so the check is exact. It covers every command that a primary
proposes about its items. Logging the command and voiding it afterwards was rejected: five readers of the log would each have to skip it.

**Test.** `tests/simulation/replication/test_deposed_primaries.py`

**Cost.** One more field in two calls between nodes. A write whose primary is deposed midway is finished by the next primary.
