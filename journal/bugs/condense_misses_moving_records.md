# `condense` missed records that moved meanwhile

**Found by.** A tester (a model), who checked the history of a storm of faults on six real nodes.

**How it showed.** One of 688 records was in no summary after `condense` had answered. Snapshots had been holding up the
tenant's spread until shortly before. The history does not show single moves, so the cause there is inferred.

**Cause.** Each shard was asked until it was done, and never again. A range that went from a shard which had yet to condense
to one which had was taken by neither. In the simulation, 39 of 60 records were missed. They arrive above their new shard's
watermark, so the next `condense` took them all: the summaries were late, and nothing was lost.

**Fix.** `condense` goes over the shards again if a range has changed its owner since the pass began. Each shard's reply names
the last such change that it knows of, since the serving node may lag the log. The cursor carries the start of the pass.

**Test.** `tests/simulation/spreading/test_condense_in_spread.py` delays the call to the source until its records have moved.

**Cost.** During a spread there are more passes, and each may make a small summary of the records written since the last.
The call ends when a pass fits between two moves.

**The nightly job** had the same race, since each shard begins its night by itself, and such a record waited for the next night.
If every shard that saw a move asked the others again, the calls would grow with the square of the shards. If moves waited for the source's night,
a full disk, which fails the night, would stop the spread that relieves it. So the debt moves with the range: the entry that changes its owner notes
the source's last night, and the target condenses that one tenant again if that night is over. No message is added, and a failover keeps the note.
