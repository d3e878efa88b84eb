# Capitals with more than five `I`s erased the wrong person

**Found by** a tester (a model), on real nodes.

**How it showed.** The erasure of the capitals of `ibrahim.ismail.yıldırım@x.org` took `…yildirim@x.org`. And 10,000 such
targets took 27 s to be acknowledged.

**Cause.** The check tried every dotted and dotless reading, so it had to stop at five letters.

**Fix.** It asks each shard for the stored subjects that are near the target, which the index has under one tag, and compares
those. The older test now delays that call, and not `Matched`.

**Test.** `test_capitals_are_doubted_however_many_of_their_letters_are_an_i`.

**Cost.** None.
