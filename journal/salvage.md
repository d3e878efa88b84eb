# Abandoning a place without its snapshots

`snapshot move --abandon` had two outcomes. It became a plain move if the old places were sound in every way, and otherwise gave up
every snapshot. Each fault between the two lost snapshots that could be read: a read-only mount, a tail that was marked as moved, a
tail that was lost.

**The rule now is that snapshots are given up only if they cannot be read.** If they can be read and not moved, `switching` copies
them, writing nothing to the old places (`snapshots/move/salvage.py`). The copy gets a new marker. The old marker is abandoned just
as before, so certificates list it, and restores refuse it.

| Option | Why not |
| --- | --- |
| Refuse to abandon what can be read | A read-only bundle would hold every erasure for good |
| Copy during `copying` | A cancellation would leave keys or plain text in a place that no certificate lists |
| Keep the old marker | The word that refuses the old bundle is named after the marker, and would refuse the new one too |
| Bring snapshots back when an abandoned marker reappears | They have missed erasures, and the next snapshot may have replaced their head |

A plain move shuts earlier leaders out by writing the head. A salvage cannot, so a paused leader might purge the old archive after
the copy and then sign. The log therefore takes no receipt from that leader's turn once the salvage has begun.

An empty mount point cannot be read, so the rule does not cover a repeat of the command that meets one. Nothing tells that from a second
destruction. But the operator's word was about the earlier place, and has been acted on. So the repeat fails, and deleting the
snapshots is the word about the present one.

## What it costs

Erasures wait for the whole copy, where they used to wait for seconds. If the bundle cannot be read meanwhile, searches stop after
`bundle_lease_s`. Deleting the snapshots before the command avoids that. If the old place fails during the copy, the move waits and says
what to do. For some seconds at the switch the old bundle is refused and the new one lacks the log, as in every abandonment.
