# A new tenant reused under half of an erased one's memory

**Found by** a tester (a model), once, on an earlier release. There is no script.

**How it showed.** A tenant of 80,000 vectors of 1,024 dimensions was erased, and the next one used under half of its memory again.

**Outcome.** It does not happen now, and the cause was never found. With the same sizes on a real node, the first tenant took
about 250 MB. The next added 20 MB in the same store process, and 54 MB in another. The index gives its free pages back to the
system. What stays is in the store process's own heap, which only that process can use again.

**Test.** `test_a_new_tenant_reuses_over_half_of_an_erased_ones_memory`. Its first case fails if the index keeps its freed blocks.
