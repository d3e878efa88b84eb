# Bugs found by testing

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [bugs.md](../bugs.md) or rewrote there.

| Simulation: verification found a row on a sound disk, with no fault near | A stub that forgot its person between a purge and its verification left its frame with no slot | Only a stub with no frame is rewritten in place | `test_a_stub_that_forgets_its_person_between_purge_and_verification_is_no_leftover` |
| Simulation: verification found files in an emptied archive | The archive began to close while a step of a deleted snapshot was still under way | It closes only once every shard has been thinned | `test_the_last_step_of_a_deleted_snapshot_is_no_leftover` |
| Reading the code after that, then a scenario: a deleted snapshot's files stayed, and the archive never closed | A shard was thinned when the list of snapshots differed from the last time. One that came and went within one turn left it the same | The count of snapshots taken is compared too | `test_a_snapshot_that_comes_and_goes_within_one_turn_of_a_shard_is_removed` |
| Simulation: an artifact's id answered 503 for ever | Its post never reached its home, and a failover cut its gathering short, so the two shards pointed at each other. Giving up the first shard could do the same | The home finishes both (lineage-placement.md) | `test_the_gathering_of_one_that_never_reached_its_home_is_finished_too`, `test_one_that_the_first_shard_had_gathered_and_has_lost_can_be_posted_again` |
| Simulation: after a restore, a record was still in a snapshot when its person's erasure was complete | The archive learns from the replicas which records gained a subject after a snapshot. This one had come back dead, through a logged write that had failed, so its stub did not name her. A scenario showed the same for a record that only a snapshot newer than the restored one held | A shard that was loaded from a snapshot also asks the log, which now has an index by subject | `test_a_record_that_a_restore_left_dead_goes_from_the_snapshots_with_a_later_subject`, `test_a_record_that_only_a_newer_snapshot_has_goes_with_a_later_subject` |
| `benchmarks/sick_ward.py`: a slow node said that it could not write to the control log | In a scenario, what it had begun as the hub lost every race to the next hub for 5 s | A loser hands its proposals to the hub. It was seen in one of 7 runs before, and none of 8 after | `test_what_a_hub_had_begun_when_it_was_found_slow_goes_to_the_next` |
