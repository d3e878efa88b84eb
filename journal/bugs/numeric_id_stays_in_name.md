# An artifact kept an erased person's number as its name

**Found by** a reviewer (a model), from the manual. It had no script.

**How it showed.** `profile/360012345678` was made from a record of that user and from somebody else's. After her erasure it was rebuilt,
and kept its name.

**Cause.** No part of a name counted as an id unless it had a letter.

**Fix.** [A number of four digits or more counts too](../artifact-names.md#ids-that-are-numbers), unless it is a year, or stands in a recipe or a nightly summary's id.

**Test.** `test_no_name_that_outlives_a_rebuild_stands_for_her`

**Cost.** A few more digests at each post and build of an artifact with such a number in its name.
