# Freshness

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [freshness.md](../freshness.md) or rewrote there.

## Searching ahead of the round

**Problem.** A search waited for its round and then, if its tenant was elsewhere, for a second round trip. The round itself waited
for a witness that was busy with a batch of its own.

A round nearly always finds that the process has applied everything. So a batch is searched at once, by the state that the process
has, and its replies are held as drafts (`server/drafts.py`). If the round's position is no newer than that state, the gate would
have said the same afterwards. Otherwise each draft leaves only if its tenant has no newer tombstone, shape or move, and no shard's
members have changed. The rest are searched again. No clock takes part, and the token is still judged after the round.

| Option, when the round finds newer entries | Verdict |
| --- | --- |
| Search the whole batch again | Not built. In a burst, entries come every few beats. |
| A list of the commands that are harmless | Not built. Each new command would have to be judged for it. |
| **Compare what the gate's verdicts rested on** | Chosen. The same comparison lets a tenant's view be kept from beat to beat. |

A draft is content, so the cache's custodian drops drafts, and its verifier looks for them. A process holds 16 MiB of them at most, and makes none
while its rounds fail. `tests/simulation/test_drafts.py` has a draft hold an erased record, and shows that it leaks without the comparison.
In that simulation a forwarded search takes one round trip.

Rounds now overlap, since a request that came just after one began waited for up to two round trips. One that succeeds stands for all that
began before it. Witnesses are ranked by their measured time, in classes that double from 8 ms, so that equal ones keep their shares of the asking.

One round a beat for a whole node was not built. A node with few searches has them on one process already. On a busy one, a round
and its witness cost about 5 µs a search, and processes that shared it would wait for each other.
