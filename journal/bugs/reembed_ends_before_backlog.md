# A change of model ended while most text still waited

**Found by** a tester (a model), with `reembed_ends_before_backlog.py`.

**How it showed.** After an import, 5 of 200 records had a vector. Once those had their new one, `reembed --wait` ended, and a search that found only them was not `partial`.

**Cause.** Only items that had lost a vector were waited for, since a tenant may have no embedder.

**Fix.** Once a worker of the new model has asked, all waiting text counts. From version 8, a first lease opens a change again that had ended without one. `--wait` always counts that text, and says when no worker asks for it.

**Test.** `test_a_change_waits_for_the_backlog_once_there_is_an_embedder`, `test_reembed_waits_for_text_that_never_had_a_vector`

**Cost.** `--wait` does not end for a tenant that keeps records with no vector and runs no embedder.
