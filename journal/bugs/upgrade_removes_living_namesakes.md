# The upgrade removed artifacts of people whose ids were like an erased one

**Found by** a tester (a model), with `upgrade_removes_living_namesakes.py`.

**How it showed.** `profile/cus-1-2` went since `cus-1` had been erased, and `profile/aB3x` for `ab3x`.

**Cause.** The upgrade used every guess at an id, without the lineage that otherwise tests each.

**Fix.** It goes only by whole parts of a path, and by all that follows a first word, in their own letter case.

**Test.** `test_the_upgrade_spares_an_artifact_of_somebody_whose_id_is_like_hers`

**Cost.** It no longer finds her in `profile-u17-week`.
