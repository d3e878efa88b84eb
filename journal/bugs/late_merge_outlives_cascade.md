# An answer that a late merge brought outlived its record's cascade

**Found by** a tester (a model), with the script `late_merge_outlives_cascade`.

**How it showed.** All nodes lost power while the primary alone had a new answer. The others went on, and its record was deleted with `cascade`. Once the primary was back, the answer was served for good.

**Cause.** The cascade's marks had been cleared, and the check after a merge looked only at artifacts with a recipe.

**Fix.** `late_merge.py` leaves out an artifact that has an ancestor with a cascade, if its parents have changed since. Marking the cascade again would take the answers
from a revived record too. A remote record that the merge brings is described at once, and so learns of its cascade.

**Test.** `test_a_late_answer_does_not_outlive_a_cascade`.

**Cost.** The check of artifacts after a late merge no longer waits for `refresh_after_s`.
