# Expire mistyped value deletes all

**Found by.** A developer (a model).

**How it showed.** A mistyped value in a negation made `expire` delete everything.

**Cause.** Only the key was looked up.

**Fix.** Each kept value must be stored in some record.

**Test.** `test_each_value_of_a_negation_must_keep_a_record`.

**Cost.** It takes more scans, and a rightly spelled value that no record has is refused too.
