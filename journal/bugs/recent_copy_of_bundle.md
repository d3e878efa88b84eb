# A restore took a copy of the bundle that was a few seconds old

The manual admitted it as a limit. It had no script.

**How it showed.** A copy that lacked only the last seconds, as a replica of the storage does after a failover, was
restored in silence without the erasures of those seconds.

**Cause.** The note by which a restore knows an old copy followed the bundle by two to four seconds.

**Fix.** The node that writes the tail also writes the note before it answers, beside its next write of the tail.
Erasures must go on while the snapshots' place is away, so it waits 0.4 s once and then no more until a note succeeds. A
node whose own look falls between the two writes may also answer that much early. What no fix can reach: the old copy
itself opens the keys that it held, wherever it lies.

**Tests.** `test_a_copy_of_the_bundle_that_lacks_only_the_last_erasure_is_refused`,
`test_erasures_wait_only_once_for_a_snapshot_place_that_hangs`.

**Cost.** While there are snapshots, `blocked` takes one more write, to their place. It was not measured on a quiet
machine.
