# A search by subject was not in the audit trail

**Found by.** A tester (a model), from the manual. It is B45, and has no script.

**How it showed.** A `read` token could test whether an id belongs to a customer, and leave no line.

**Cause.** A look-up waits for its entry in the control log, which a search must not, so searches were left out.

**Fix.** Such a search leaves its batch, and its route counts it in memory. The count is logged at once in a quiet process, and within a
minute in a busy one. The line says "at least".

**Tests.** `test_a_search_by_subject_is_in_the_audit_trail` and `test_searches_by_subject_are_all_counted_in_few_lines`.

**Cost.** Under steady searches by subject, each serving process adds an entry a minute to the log, with up to 1,000 lines.

**A killed process lost what it had not logged,** as it did in a flood of other look-ups.

| Option | Why not, or why |
| --- | --- |
| An entry before every reply | Any token could grow a log that is kept for ever, at the speed of its calls, and searches would need etcd. |
| Log an allowance ahead, and the true count later | After a kill the trail would show calls that were never made. |
| Keep the counts in a file of the node | Chosen (`server/draft_notes.py`). The file bears its note's id, so a successor may send it without knowing whether it was logged. |

That costs one unsynced write for each such call. `test_the_audit_trail_counts_a_flood_of_look_ups_though_its_process_is_killed` shows it.

**Left.** A power cut loses what the kernel had not written. A sync before each reply would make searches wait for the disk, and a lost
disk would still take the count with it.
