# A purger's deletion cascaded into a held row

Found by a tester (a model), with `cascade_deletes_held_row`.

**How it showed.** `tickets` and `comments` each had a custodian, with the usual `ON DELETE CASCADE`. Ann was held, and had commented on Bob's ticket.
The purger deleted that ticket for his erasure, and PostgreSQL took her comment with it. Nothing warned.

**Cause.** The purger asked the cluster only about the rows that it deleted itself.

**Fix.** It first follows the foreign keys to other custodians' tables (`outside/postgres_cascades.py`), and asks the gate whether a hold keeps those rows.
If so, its own row is a fault, or stays hidden if only a deletion condemns it. A row with no keys may be anybody's, so under any hold it counts as held until its
own purger has read it. Refusing every such cascade under a hold would have stopped the erasures of people whom no hold concerns.

**Tests.** `tests/outside/test_held_rows.py`, from `test_no_deletion_cascades_to_a_held_row_of_another_table` on.

**Cost.** Two queries of the catalog for each page with deletions. If a cascade reaches a custodian's table, one more query for each foreign key, and a call to the gate,
whose reply has the new field `held`. It does not see what a trigger deletes, a row of another tenant, or one that is added between the look and the deletion.

**Four faults in that fix,** which a tester (a model) found:

- `cascade_check_fails_on_collations`. The look joined with a bare `=`, which fails between two collations, and that ended each pass, even with no hold.
  It now uses the foreign key's operators and the parent's collations. A table that still cannot be queried counts as unread.
- `cascade_takes_lost_held_row` and `cascade_takes_held_row_with_tickets_key`. The gate asked the holds only about allowed keys. A lost record's key is refused, and so is
  an erased ticket's on a held person's comment. Under a hold, a row with any refused key is now left to its own purger, which costs the parent's purger a pass.
  If that purger keeps the row, or two rows cascade to each other, the parent waits for the release. The look still misses a person whom only the row names, if all its keys are allowed.
- `retired_custodian_stops_erasures_under_hold`. A retired custodian leaves its trigger, so erasures waited for a purger that would never come. A tenant's only custodian
  now waits for no other. [With more custodians the bug is open](open/retired_custodian_stops_cascades.md).

**Still open, with no test.** A tester (a model) lost a held row in two runs of two, as in 0.4.0, where the parent's key is `char(6)` and the child's column is `text` with trailing spaces.
The foreign key compares them as `char`, and the look as `text`. Try casting both sides to the operator's `oprleft` and `oprright`, as the server does.
