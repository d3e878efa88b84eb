# `summaries_rebuilt` counts a summary that never comes back

Open. Found by a tester (a model), with `03_certificate_overcounts_summaries.py`.

**How it shows.** A summary with a recipe has only the erased person's records. It goes for good, and the certificate has `summaries_rebuilt: 1`.

**Tried.** No fix. [The other half of that find](../certificate_overcounts_summaries.md) gives the cause, and why the count cannot cheaply tell.

**Test.** `test_a_summary_with_no_parent_left_does_not_count_as_rebuilt`
