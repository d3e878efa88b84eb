"""What the upgrade's pass cannot tell from the log of an earlier release."""

from tests.known_bugs.marks import known_bug
from tests.simulation.earlier import founded_by
from tests.simulation.test_upgrade_pass import change_disk, erasure_takes_record_after_unvouched_start


@known_bug("pass_counts_failed_subjects")
@founded_by(2, encrypt=False)
async def test_a_failed_subject_takes_no_record_though_a_node_of_the_bare_majority_once_changed_its_disk(shop):
    await change_disk(shop, "n3")
    assert not await erasure_takes_record_after_unvouched_start(shop, leaps=2)
