# The console called an abandoned copy verified gone

**Found by** a tester (a model), in a browser.

**How it showed.** After `efface custodian remove --abandon`, an erasure's page said "Every copy is verified gone", and
the list had no mark.

**Cause.** The sentence belonged to the state `complete`, whatever the certificate said. It was as untrue of an
abandoned node or archive, of which an erasure's status said nothing at all, and of a store that a purger had only
attested.

**Fix.** The status has `abandoned`, read from the stored proof. The page begins with the report's caveats, the list has
a mark, and `efface erasure show` has a line. Fetching each certificate in the browser was the other way, but that takes
a call for each row.

**Test.** `test_beside_a_purger_neither_its_store_nor_an_abandoned_one_is_called_verified`,
`test_show_names_what_was_abandoned`, and an assertion for a node in tests/simulation/control_log/test_changing_members.py.

**Cost.** One optional field in a reply. A status or a page of them decodes one proof for each complete batch, which
only clusters with custodians did before. That was not measured.
