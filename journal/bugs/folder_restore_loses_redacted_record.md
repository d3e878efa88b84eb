# A restore from folders dropped a redacted record

- **Found by** a tester (a model), with `folder_restore_loses_redacted_record`.
- **How it showed.** A marker was forgotten, a snapshot was taken, and another record was redacted. A restore from all nodes' current folders then lacked that record, and exited with 0.
- **Cause.** `snapshots/folders/lives.py` takes a key for deleted if an older copy lacks it and has forgotten a marker of a higher version. A redaction's key is new, but its version is low.
- **Fix.** No key ends that a redaction has named or staged, since the marker of such a key is never forgotten.
- **Tests.** `tests/simulation/lineage/test_redacted_parents.py`.
- **Cost.** None.
