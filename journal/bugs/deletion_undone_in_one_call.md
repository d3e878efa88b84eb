# A restore brought back the text from before a deletion that its own call had undone

**Found by** a developer (a model), by reading.

**How it showed.** One call deleted a record and wrote it again. A restore served the deleted text.

**Cause.** [Facts](../facts.md) were made only of what a call leaves in the end.

**Fix.** The plan also keeps the fact of a deletion that a later draft undoes.

**Test.** `test_the_text_from_before_a_deletion_stays_away_though_its_successor_is_lost`.

**Cost.** Such a call waits for the bundle, as any deletion does.
