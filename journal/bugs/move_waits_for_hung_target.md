# A move never ended while the leader's mount of its target hung

**Found by** a developer (a model), in the simulation.

**How it showed.** The move stayed at `copying` until it was cancelled. Erasures went on.

**Cause.** Only the later stages watched the new place.

**Fix.** Each step of `copying` has the same limit of 25 s. The move then fails and names the place, and another node takes the lead.

**Test.** `test_a_plain_move_ends_though_the_leaders_mount_of_its_target_hangs`.

**Cost.** A new bucket whose writes take over 3 s counts as hung.
