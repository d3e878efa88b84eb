# The simulated store let a former leader overwrite the head

**Found by** a tester (a model), when a random schedule lost all its snapshots to "an old copy" of the bundle.

**Cause.** The store's tag was an object's length and CRC-32. The head ends with its own CRC-32, so that was the same for
all heads of one length, and a conditional write of it never failed. Real stores were not affected.

**Fix.** The tag is a part of the SHA-256.
