# A thousand patches of one large record stalled a store

**Found by** a tester (a model), with the script `many_patches_of_one_record`.

**How it showed.** An 80 KB batch held other tenants' writes for seconds, and the process grew by a gigabyte.

**Cause.** Each patch decoded, copied and encoded the whole record, all in one step, and every copy was kept.

**Fix.** A plan decodes and encodes a record once, and a long run of drafts of a large record is cut into steps.

**Test.** `test_many_patches_of_a_large_record_go_in_steps_and_do_not_each_encode_it`.

**Cost.** Such a batch stores the record up to nine times.
