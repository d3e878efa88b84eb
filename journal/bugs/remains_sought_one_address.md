# A report said "None holds it" while a comment quoted her number

**Found by** a tester (a model), with a request that gave her address and her number.

**How it showed.** `remains` was empty, unless the number came first.

**Cause.** An erasure logged one thing to seek for each subject.

**Fix.** The remains seek all of her logged aliases that are addresses or numbers, also after an erasure by id.

**Test.** `test_the_remains_have_what_mentions_any_of_her_addresses`.

**Cost.** One more look in the index for each address. It needs version 8.
