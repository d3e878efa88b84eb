# `cluster replace` failed just after a zone's loss

- **Found in** a rehearsal of [the large run](../large-run.md), whose script then repeated the command.
- **How it showed.** We froze five of 15 real nodes, and 3 s later ran five replacements at once, each from its own copy of the cluster's folder.
  Each new node was started 5 s after its command. Three commands failed after 23 s. In three runs with one command after another, none failed.
- **Cause.** One node is replaced at a time, the others get 503, and a command retries for only 20 s. The script's guess was that the cluster was
  still finding out what it had lost. That did not show: a command at the very moment of the loss took 1.4 s.
- **Fix.** The command says for whom it waits, and goes on as long as the nodes before it keep starting. In the same run, all five then
  succeeded, the last after 41 s.
- **Test.** `test_a_replacement_waits_its_turn_while_those_before_it_keep_starting` in `tests/cli/test_adding.py`.
- **Cost.** If the earlier node is never started, the command fails after 80 s in place of 20.
