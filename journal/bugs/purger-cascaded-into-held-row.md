# A purger's deletion cascaded into a held row

Found by a tester (a model), with `cascade_deletes_held_row`.

**How it showed.** `tickets` and `comments` each had a custodian, with the usual `ON DELETE CASCADE`. Ann was held, and had commented on Bob's ticket.
The purger deleted that ticket for his erasure, and PostgreSQL took her comment with it. Nothing warned.

**Cause.** The purger asked the cluster only about the rows that it deleted itself.

**Fix.** It first follows the foreign keys to other custodians' tables (`outside/postgres_cascades.py`), and asks the gate whether a hold keeps those rows.
If so, its own row is a fault, or stays hidden if only a deletion condemns it. A row with no keys may be anybody's, so under any hold it counts as held until its
own purger has read it. Refusing every such cascade under a hold would have stopped the erasures of people whom no hold concerns.

**Test.** The last in `tests/outside/test_held_rows.py`.

**Cost.** Two queries of the catalog for each page with deletions. If a cascade reaches a custodian's table, one more query for each foreign key, and a call to the gate,
whose reply has the new field `held`. It does not see what a trigger deletes, a row of another tenant, or one that is added between the look and the deletion.
