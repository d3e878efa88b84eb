# A snapshot kept an earlier kind that named an erased person

**Found by** the author of the rule for artifacts' names, by reading it.

**How it showed.** An artifact's kind named a person, a snapshot saved it, and the kind was changed. After her certificate, the snapshot's outline of the artifact still opened.

**Cause.** The purge takes an outline only if the living artifact has gone for good. It knew nothing of the names of earlier versions.

**Fix.** A file's index lists each artifact row's namesakes where a record's row has its subjects. The purge and the verifier already go by that list.

**Test.** `test_no_snapshot_keeps_an_earlier_kind_that_names_the_erased_person`

**Cost.** Sixteen bytes for each namesake of a row. The format is unchanged, and files of earlier releases list none.
