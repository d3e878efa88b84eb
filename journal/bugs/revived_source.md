# Erased summaries came back when their source's id was used again

Found by a tester (a model), on real nodes. It was in 1d888f0 too, by the code.

**How it showed.** A spread tenant's second shard was given up, and its lost tickets were written again for another person.
The first person was erased, which hid the summaries of her tickets. A new summary was posted before the purge, and all nodes
restarted. Her summaries were then served for good, and the certificate was valid.

**Cause.** The first shard brought the dead remote record back under its old number, and without the erased subject. The
summaries were hidden only in memory. At the next load their source was alive, for the door and for the verifier alike.

| Option | Why not, or why |
| --- | --- |
| Write the summaries' stubs first | Each replica purges by itself and keeps the seqno, so the primary no longer knows what a backup still holds |
| Wait until the erasure is complete | Posts would fail for as long, and the stub does not always say which erasure it was |
| A new number | Chosen. It takes a branch away, and holds in any order of arrival |

**Fix.** A dead number never lives again. What was made from it then names a source that is unknown, which a load withholds, a
primary kills, and the verifier counts as a leftover. Records that move were numbered anew already, and no other code revives one.

**Test.** `test_a_summary_stays_erased_when_its_sources_id_is_used_again`.

**Cost.** A summary that is rebuilt does not take the new record in place of the lost one.
