# A second restore did not know the mirror of the first

**Found by** a tester (a model), with random outages around repeated restores, before any release.

**Cause.** A restored cluster gave its mirror a new mark as soon as it started. If it was lost before its first write of
the tail, the bundle's log still named the old mark. The next restore then asked for the mirror that it had been given,
and went on only on the operator's word.

**Fix.** A gate that a claim has closed is replaced only once the tail has that claim's entry.
