# Three tests raced with etcd, and failed now and then

- **Found by** CI, which failed the first two in one run, and by a later full run. They had passed every earlier run that we know of.

## The rotten value that was not rotten

- **How it showed.** `test_a_rotten_value_is_never_served_and_its_member_is_made_anew` waited 120 s for a member to be made anew.
- **Cause.** The test killed etcd as soon as the value showed in its database file, and then damaged the value. etcd writes its pages,
  syncs them, and only then commits. Killed in between, it replays the entry from its write-ahead log over the damaged page. The member is
  then sound, and the cluster is right to keep it. A slow sync widens the gap.
- **How we know.** With the kill sent the moment that the value showed, the member held the sound value in 10 runs of 10. With a forced
  commit first, it held the damaged one in 10 of 10. CI kept no logs of the members, so that this was its case is an inference.
- **Fix.** The test waits until the value is committed. It asserts what it did before, with the same limit.

## The etcd that was only asked for its version

- **How it showed.** `test_a_dead_warden_comes_back_with_a_new_etcd` got `NoSuchProcess` for the etcd that it had just found.
- **Cause.** It took any descendant named `etcd` for the member. Before each start the node runs `etcd --version`, which ends at once.
  On four crowded cores the search found a process that had already ended in 1 run of 120. Three more tests of that file use the search.
- **Fix.** It takes only a process that was given a data folder.

Each of the two then passed 100 runs of 100, eight at a time on four cores. The product is unchanged.

## The port that a child still held

- **How it showed.** `test_an_old_disk_is_found_and_stays_old_until_the_log_knows` could not listen again on the port that it had just closed.
- **Cause,** by inference. The rig runs all its nodes in one process, where a thread may be starting `etcd --version`. Until that child runs its
  program, it has a copy of every socket. A loop that closes and binds a port fails in that way only while another thread starts children.
  A real node starts again as a new process.
- **Fix.** The rig waits until the port is free.
