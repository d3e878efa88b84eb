# Old disks served erased people because the mirror took a second to read

**Found by** a tester (a model) who read the code, before any release.

**Cause.** A start gave each mirror one second in all, and then took it to be away. A bucket has one object for each
group of erasures, and none is deleted while the bundle is away. So the limit ran out just when the mirror alone could
show that the nodes' folders were old. At 0.1 s a request, 200 erasures were enough.

The bundle's own segments pile up in an outage of the snapshots. A start that could not read them in 60 s began again
from the first, for ever.

**Fix.** A mirror's limit holds for each answer, and what has been read is kept across a start's tries. A mirror that hangs now
delays a start by 3 s, and not by one.
