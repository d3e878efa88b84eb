# Two people in one value were registered as one

Found by a tester (a model), with the script `joined_people_are_one_person`.

**How it showed.** An entry named `4417,4423`. 4417 was attested, and the entry stayed and passed the gate.

**Cause.** The sweep took any text for one id. Only the importer had rules for lists and damaged ids.

**Fix.** Those rules moved to `api/ids.py`, and the sweep uses them, with `--subject-separator` and `--literal-ids`. A row with a doubtful id is a fault,
unless its other ids condemn it. It is only asked about and never registered, or all rows of the record `NULL` would go with the first of their people.

A word for nobody, such as `anonymous`, passes in a row that has keys. 0.3.0 made a row with no subject a fault, so programs use such words, and one of them
would have held up a tenant's erasures after the upgrade.

**Cost.** Reading a row took 3 µs, and 13 to 22 with the rules. With a short cut for the commonest ids it takes 7 to 8. Each is the best of five runs on a busy machine.

**Tests.** `tests/simulation/outside_stores/test_doubtful_rows.py`, and `test_joined_people_stop_the_sweep_until_their_separator_is_given` for each store.
