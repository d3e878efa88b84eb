# A flipped list number hid a record from vector searches

Found by a tester (a model), with the script `flipped_list_number_hides_record`.

**How it showed.** With `encrypt=false`, one bit of a list number flipped on a stopped node's disk. After the start, 39 of 40 such records
were not found by their own vectors, and nothing was mended.

**Cause.** A block of list numbers was checked only by its place, which shows rot elsewhere in the block only when AES has mixed it.

**Fix.** With no cipher, a checksum of the other twelve bytes is added to the place. A block that fails counts as blank, so the record is sorted into its list again.

**Test.** `test_list_numbers_that_rot_are_not_believed`, now for each byte, with and without a key.

**Cost.** With `encrypt=false`, each release takes the other's list numbers for blank. So the first start after the upgrade, or after going
back, trains the index again. Believing the old blocks would have left them unchecked for good.
