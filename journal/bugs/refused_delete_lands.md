# A snapshot was deleted after its deletion had been refused

- **Found by** a tester (a model), with the script `refused_delete_lands`.
- **How it showed.** n1, the hub, was paused. Deleting a snapshot through n2 got 409 `snapshot_in_use`, and the rebuild was
  cancelled. n1 woke, and the only snapshot was gone.
- **Cause.** n2 forwarded the command, gave up and appended it itself. n1 appended its copy too, and it was judged afresh.
  Any command could land twice so, and also when etcd's reply to an append was lost.
- **Fix.** An entry names its proposals, and a proposal has a deadline: [the design](../proposals-land-once.md).
- **Tests.** `tests/simulation/control_log/test_proposals.py`.
- **Cost.** Nine bytes a proposal in the log.
