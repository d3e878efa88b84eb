# A redaction failed because a later edit stood above it

**Found by.** A tester (a model), with the script `import_order_loses_redaction`.

**How it showed.** A file listed a ticket's events newest first. The redaction was refused, and an answer still served
the card number.

**Cause.** Rows were sent in the file's order.

**Fix.** The import first counts each id's rows. It then holds them back until the last has come, and sends them oldest
first, in one batch (`importing/histories.py`).

**Test.** `test_a_redaction_is_made_wherever_it_stands_in_the_file` and `test_a_pipe_is_put_in_order_as_a_file_is` in
`tests/cli/test_events.py`.

**Cost.** The file is parsed twice. A pipe is held in memory, and so are the rows of an id until its last.
