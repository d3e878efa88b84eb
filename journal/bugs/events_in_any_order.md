# Some orders of three events ended wrongly

**Found by** a tester (a model), with the script `events_in_any_order`.

**How it showed.** Of 192 orders, eight left another record than the source's order, with no error.

**Cause.** One revision stood for every field and for the deletion.

**Fix.** Each part of a record keeps the highest stamp that has set it ([the design](../event-order.md)).

**Test.** `test_every_order_and_repeat_leaves_what_the_sources_order_leaves` and
`test_random_histories_in_random_orders`.

**Cost.** The formats of a record and of the log gain a field each.
