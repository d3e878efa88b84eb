# A bare majority with one unnoticed old disk misses a write

A documented limit (N34), shown in the simulation. Open.

**Trigger.** Of three nodes, n2 is down, and n1 and n3 acknowledge a write. All lose power. n2 returns, and n1 returns on a
copy of its disk that is younger than its stamp in the bundle, which is a few seconds old. n3 stays away.

**Why it stays.** n1 and n2 then hold exactly what they would hold had the power failed just before the write. In that history
one node of three is lost, and the cluster must serve and complete erasures. So waiting for n3, or refusing to revoke it, would
stop every cluster that loses one node in a power cut. The two histories differ only if each write waits for the bundle.
Two of the three nodes are faulty here, which is outside the failure model.

**What holds.** No erasure is lost. The write returns with n3, unless n3 has been revoked.

**Test.** `test_a_bare_majority_with_an_old_disk_misses_no_write` in `tests/known_bugs`.
