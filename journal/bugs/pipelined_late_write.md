# A pipelined write landed after its client had gone

- **Found by** a tester (a model), with the script `pipelined_late_write`.
- **How it showed.** A client pipelined a large write, a small one and a read, with no `seen`, and closed. The small write
  landed over a later, acknowledged one.
- **Cause.** While requests waited for their turn, the socket was not watched at all. And a close was seen only after all the
  data before it, so a node that woke from a pause could start a write whose client had long gone. An operator's call was
  never dropped, so a deletion that was given up at a paused node could run after its retry had been refused elsewhere.
- **Fix.** Every socket is watched for a hang-up, paused or not, and that is heeded before its data. Every call that changes
  the whole cluster is dropped as a write is. Erasures and revocations still go through.
- **Tests.** `test_a_pipelined_change_is_dropped_when_its_client_goes_while_it_waits_for_its_turn` and
  `test_a_change_is_dropped_whose_client_went_while_the_node_stood_still` in `tests/http/test_connection.py`.
- **Cost.** A client that closes its sending side after an operator's call gets no reply.
