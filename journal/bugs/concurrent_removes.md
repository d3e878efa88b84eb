# Two removals at once left two nodes

- **Found by** a tester (a model). Script: `concurrent_removes`.
- **How it showed.** Two of four nodes were removed through two nodes at the same moment, and both calls got 200.
- **Cause.** The size was checked before the append, and `Retire` was applied unchecked.
- **Fix.** `Retire` says how many members it must leave, and does nothing otherwise. The reply and the audit trail go by what it did.
- **Test.** `tests/simulation/control_log/test_removals.py`.
- **Cost.** None.
