# `cluster add` could delete the folder of a node that it had admitted

**Found by** a tester (a model), who read it in the code. It was not seen on real nodes.

**How it would show.** A try admits the node and loses its reply, and the next is refused. The command deleted the folder,
with the only copy of the node's key.

**Cause.** `except Refused` took a `PartlyRefused` to mean that nothing had changed.

**Fix.** The folder stays, as it does after `Unavailable`, and the command finds it when it is run again.

**Test.** `test_the_folder_of_a_node_that_may_have_been_admitted_is_kept`.

**Cost.** None.
