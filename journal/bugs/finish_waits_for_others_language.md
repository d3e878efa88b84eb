# A finished change of model waited for another tenant's language

**Found by** a tester (a model), by reading the code.

**How it showed.** While one tenant's words were stemmed again, another on its shard finished a change of model. Its searches got 503 until the first was done.

**Cause.** A finish shuts the gate as a change of language does, in case its index is not whole. A shard told readers only of its oldest unfinished change, so every later one waited.

**Fix.** It tells of the newest too. A finish that falls between two unfinished changes of language still waits for one of them.

**Test.** `test_a_finished_change_of_model_waits_for_no_other_tenants_language`

**Cost.** One more cell of shared memory for each shard.
