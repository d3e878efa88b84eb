# A primary with a slow disk or link failed every write

**Found by** a developer (a model) (N54, K32), and shown again in the simulation.

**How it showed.** With syncs of 10 s on the primary, or calls that were 1.5 s late, every write to its shards failed for as long as
that lasted. A slow backup was dropped within 2 s, and no call failed.

**Cause.** Only the primary judged speed, and never its own. Its heirs heard it all the while. Behind a slow link it dropped a sound
member, and could take none on. A confirmation also had a fixed second, so it never succeeded over such a link.

**Fix.** The rules compare members, so a load that slows all alike moves nothing. [A verdict for whole nodes](../not-landed/slow-nodes.md)
was not needed for this.

- A primary hands over when two others have synced, and its own sync has then taken 3 s more.
- An heir takes over when it reaches a missing member, and twice in a row the primary does not say within a second that it is followed.
- While a member joins, an heir takes over only if it reaches some node. One that was 4 s late heard nothing in time, and took the
  lead back every 2 s from the primary that was replacing it.
- A confirmation gets twice the time that the last batch took.

**Tests.** `tests/simulation/availability/test_slow_primaries.py`.

**Cost.** The write that meets the fault waited 5 s for a disk and 8 s for a link. While a member is missing, its heirs probe it. A failover
during a copy takes up to 0.8 s longer.

**Left.** Searches on a slow disk were not tried: the simulation's reads take no time.
