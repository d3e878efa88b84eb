# A bad build over a busy ticket was never set aside

**Found by** a tester (a model), with the script `appends_keep_bad_build_offered`.

**How it showed.** A summary had one ticket that its recipe could not do, and another that gained a reply every 3 s. It failed
51 times in 120 s, `jobs list` named nothing, and its roll-up stayed away.

**Cause.** Strikes belonged to a hash of all the inputs, so each reply started them again.

**Fix.** A build keeps its strikes while every text that was struck is still there, with only whole chunks after it. Rewritten
text still starts with none: it may be the cure, and it would queue a build that is set aside anyway.

**Test.** `test_a_bad_build_keeps_its_strikes_while_another_parent_only_gains_chunks`.

**Cost.** A lease keeps 24 bytes for each input. Where inputs are cut to fit a job, an append moves the cuts and still starts
the strikes again.
