# Five ways past a cascade, and three by which retention deleted too much or too little

**Found by** a tester (a model), by reading and then in the simulation, before any release. The random schedules had met none of them.

A shard sweeps once for each deletion. So any text that was on its way during the sweep stayed afterwards.

| What stayed | Cause | Fix |
| --- | --- | --- |
| An answer that was being posted | A slow reply that the record lived overwrote the swept marker. | A reply gives way to a quicker one that has told of a later cascade. |
| A nightly summary on its way to the first shard, and what cited it | The cascade did not wait for the handover, and a new remote record counts as swept. | A handover takes a turn, as a post does. A summary that is behind a parent with a cascade arrives without content. |
| An overdue build, if the record was revived | Such a build may ignore edits, and a revival looked like one. | A sweep ends the leases of all that it reaches. |
| A summary that was posted again during the sweep | The sweep took every withdrawn summary for clean. | A post, or the sweep of a parent, ends that. |
| A summary and its `meta`, after a restore | A snapshot reused its old row, and saved the record minutes later, as swept. A withdrawal has no fact. | After such a record, the snapshot saves the reused artifacts again that have changed. |

| What retention did | Cause | Fix |
| --- | --- | --- |
| Deleted by rules that had been removed | A deletion waited for its turn after the check, or the primary lagged the log. | It catches up with the log first, and the plan checks the rules. |
| Deleted a new artifact | The primary's clock was years behind, and no run had yet logged a time. | Each night logs one, rules or not. |
| Kept an artifact for years | That clock was years ahead. | A run gives it the present time. |

**Tests.** `tests/simulation/lineage/test_cascade_races.py` and `test_retention_races.py`.

**Two more** were first only argued, and then shown in the simulation:

- A snapshot kept a summary whose record was first written, cited and swept while that slice was being saved. Such a record is saved after
  the artifacts, so it now has those saved again too. At first any such record with a cascade did that, and a steady flow of them kept the snapshot
  from ending. Now only one does that is swept, and in the lineage of an artifact that the same step has saved.
- A post had no floor under its time before a cluster's first night. A primary now asks the voters for the time at its first post, and again
  after an hour, and runs on by its monotonic clock. Logging the time each hour would have made idle clusters write for ever.
