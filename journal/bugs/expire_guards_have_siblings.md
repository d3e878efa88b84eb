# Expire guards have siblings

**Found by.** A tester (a model), with the script `expire_guards_have_siblings`.

**How it showed.** `expire` deleted for two empty `$nin` lists, or for numbers on both sides of a bound.

**Cause.** Each check knew one form.

**Fix.** They cover all conditions and types.

**Test.** `test_each_value_of_a_negation_must_keep_a_record`.

**Cost.** None.
