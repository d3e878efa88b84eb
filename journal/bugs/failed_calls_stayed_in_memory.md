# A serving process grew while its shards could not answer

**Found by** a tester (a model), on 45 machines. One process went from 120 MB to 1.2 GB in 18 minutes, and kept that.

**Cause.** Inferred, since one machine did not show it. A failure that a frame keeps forms a cycle through its traceback. A call that has waited for long is in the collector's oldest
generation, and the thresholds all but turned full collections off.

**Fix.** Every process but a store collects in full once its objects have grown by half, and by 500,000. So pauses come ever more rarely as a process grows for good reason.

**Test.** `test_the_cycles_of_failed_calls_are_freed_once_they_are_many`. The next run on many machines must show whether this was the whole cause.
