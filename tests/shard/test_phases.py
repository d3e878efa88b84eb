"""What a replica may do, for every combination of the facts that its phase follows from."""

from itertools import product

from efface.cluster.control.holders import Role
from efface.shard.phases import Files, Phase, phase_of

FACTS = list(product(Files, Role, *[(False, True)] * 3))


def test_a_replica_may_do_only_what_its_facts_allow():
    phases = set()
    for files, role, has_subjects, is_compared, is_caught_up in FACTS:
        phase = phase_of(files, role, has_subjects=has_subjects, is_compared=is_compared, is_caught_up=is_caught_up)
        is_whole = files is Files.OPEN and role is Role.TRUSTED and has_subjects
        assert phase.may_sign == (files is Files.OPEN and role in (Role.TRUSTED, Role.LEARNER) and has_subjects)
        assert phase.may_witness == (is_whole and is_compared)
        assert phase.may_read == phase.may_write == (is_whole and is_compared and is_caught_up)
        phases.add(phase)
    assert phases == set(Phase)
