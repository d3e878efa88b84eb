# A subject that an artifact gained reached what was never made from it

**Found by** a tester (a model), with a model of random posts and erasures.

**How it showed.** A note was made from Monday's digest. Tuesday's digest cited a chat, which then gained Ben. His access request gave out the note, which quoted
only another person's ticket, and his erasure removed it for good.

**Cause.** The gain was passed down to all descendants by id, whatever version each had read. That was meant for children that hold a copy of a full parent's lineage.

**Fix.** `LineageGraph.made_from` follows citations. It goes by id only for the gaining artifact's own children, and for lineages of early releases, which cite nothing.
The replay after a loss uses it too.

**Test.** `test_it_reaches_no_child_of_a_version_that_was_made_from_something_else`.

**Cost.** None. An artifact that 0.4.0 has marked stays marked until it is posted again.
