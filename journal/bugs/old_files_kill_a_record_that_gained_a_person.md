# Files from before a give-up killed each record that had gained a person since

**Found by** a tester (a model), with `03_old_folder_kills_a_record_that_gained_a_person.py`.

**How it showed.** A record gained a subject, and its shard was lost and given up. Later the shard's folder was replaced by a copy
from before the gain, and was given up again. The record and its summary were gone, though both snapshots had them and nobody was erased.

**Cause.** A load took any item that the door had changed for erased, except during a refill or after a trusted start. Here the
door had only added the subject. The stub had the snapshot's seqno, so the refill did not replace it.

**Fix.** A load refuses only what the door has purged. If it met a record that lacks a logged subject, the replica neither answers nor
signs until `shard/restore_subjects.py` has given that back, as after a trusted start.

**Test.** `tests/simulation/restores/test_files_before_a_give_up.py`

**Cost.** One more pass over the heads of a slice that was loaded from such files.
