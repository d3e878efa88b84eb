# `cluster replace` failed now and then with "No such file or directory"

Found by a developer (a model), as a test of `replace` that failed about one time in ten.

**Cause.** The command and a node that runs from DIR both write the node's `.peers` file. Each took away the other's draft.

**Fix.** The command uses a draft of its own. Locking the folder was dropped, since a node holds the lock of its data folder.

**Test.** `test_a_node_that_notes_its_peers_takes_no_draft_from_a_command`.

**Cost.** None.
