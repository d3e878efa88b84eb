# What else holds a PostgreSQL table's rows

**The problem.** A receipt spoke of one table. A tester (a model) showed that the purger's own `DELETE`
[copied her into a history table](bugs/purge_writes_person_into_history.md), and that `add` [stopped a subscriber](bugs/add_stops_logical_replication.md),
which then kept her. Reading the catalog for more of that kind gave the rest below. Nothing here was timed.

## A trigger that copies

| Option | Why not, or why |
| --- | --- |
| Make any write elsewhere a fault | Audit triggers, counts and outboxes are ordinary, and would stop all erasures. |
| Let it write, and name it | The erasure itself would make a lasting copy. |
| Delete what the transaction has inserted | It scans the history for each batch, needs rights that audit tables withhold, and must guess which rows are hers. |
| `session_replication_role = replica` | It also turns off foreign keys and their cascades. |
| Give the trigger a `WHEN` clause | Any session could then set that setting, and escape the audit. The operator may choose it. |
| **Disable it inside the transaction** | Chosen. No other session sees that, and `add` needs the owner anyway. Writers wait for the lock. |

The catalog does not say what a function writes, so its source and those of its callees are searched for words. That only picks suspects, and errs
towards too many. One that reads only keys is none. Trials that are rolled back then show which suspect inserts rows, and which rows it would keep,
so a count is still kept and a legal hold still holds. A trigger that both counts and copies loses its count.
A trial leaves dead bytes in the history's files. The certificate names that table either way.

## The rest

| What | Decision |
| --- | --- |
| Planner statistics | Purged, since `pg_stats` answers a query with her values, which made `logical` untrue. Each try at the lock ends before PostgreSQL would cancel an autovacuum. `ANALYZE` leaves an empty table's samples, so those are named. |
| Older snapshots, standbys | Waited for, and named after 30 s. A dump or a delayed standby may take hours. |
| Materialized views | Named. A refresh would destroy a report that is meant to stay as it was. |
| Publications | Named, and not waited for. A slot's position does not show whether its reader has deleted the row, or has kept the stream. |
| The new column on a subscriber | `add` stops with the statements. A list of columns would work unasked, but not for `FOR ALL TABLES`, and would leave out the user's later columns. |
| Detached partitions, backups, a renamed table | Named, by their columns. They are not the custodian's to purge. One with a custodian of its own is known by its trigger's function. |
| Cascades | They take place, and `physical` rewrites their tables too. |

**Not seen.** Other databases, copies with other columns, cursors `WITH HOLD`, and a standby's own open transactions. A history is not seen if
its trigger was dropped before the purger first looked, or named it only in dynamic SQL and has been dropped since.
