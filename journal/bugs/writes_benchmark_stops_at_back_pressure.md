# The writes' benchmark stopped at a record that got `unavailable`

Found by a developer (a model), while timing the fixes.

**How it showed.** `benchmarks/writes.py --profile helpdesk` failed with no fault, under 0.2.0 too.

**Cause.** It sends 64 large calls at once. A later part of one then waits seven seconds for its turn and is put off, as the manual says.
In a run that logged each such reply, all nine had that cause. The benchmark sent nothing again.

**Fix.** It sends such calls again, and says how many there were. The product is unchanged.

**Test.** That command, which now ends and finds every record.

**Cost.** None.
