# A record that was written again after its deletion got no nightly summary

**Found by.** A model tester, in [the closing check](../closing-check.md) on five real nodes.

**How it showed.** Two records had been expired and then written again by their source. Both were in no summary, and `condense` queued none.

**Cause.** The nightly job takes the records whose numbers are above its watermark. A revived record gets a new number, unless an
artifact still descends from the old one. That artifact was taken to be its nightly summary. But it can be any posted artifact, while the
summary has been rebuilt without the record, or the night has passed the record by while it was deleted.

**Fix.** A revived record has a flag, which updates, redactions and moves keep. The nightly job asks the shards whether a flagged record is in
a summary, and gives it one if it is not. It clears the flag once a summary that names the record has no build waiting, since a build that
was leased during the deletion leaves the record out.

| Option | Why not |
| --- | --- |
| Always give a new number | An erasure would no longer reach the artifacts that name the old one. |
| Keep deleted records among a summary's parents | Their markers could never be forgotten. |
| Go over the whole slice again, as after a loss | One reopened ticket would cost a walk over millions, and a move would leave the request behind. |

**Test.** `tests/simulation/lineage/test_revived_records.py`.

**Cost.** Each revived record is stored once more, and those that kept their numbers make a small summary of their own. Neither was timed.
