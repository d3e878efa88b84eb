# One trusted node and two with a stray entry wait for each other

Open. It is what [the fix for stray entries](../trust_disk_forks_log.md) left. Only the simulation has shown it.

**How it shows.** Of three old folders, one is started with `--trust-disk`, and takes the bundle's log. Etcd then commits an entry that the
cluster had dropped, and the other two start without the option. No write is taken in five minutes. With no stray entry they all start.

**Way out.** Start the other two with `--trust-disk` as well. In the simulation the cluster then takes writes.

**Tried.** No fix.

**Test.** `test_one_trusted_node_starts_beside_two_that_have_a_stray_entry`
