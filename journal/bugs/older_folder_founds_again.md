# A founder's folder with no note of the growth founds a second cluster

**Found by:** a tester (a model), on real nodes. Fixed by [the token below, with a second command](../founding.md). The earlier release has it too.

**Severity:** high, but narrow. The second cluster acknowledges writes and erasures that the real one never learns of.

**Promise:** P1.

**Trigger:** grow a cluster from one node to three on separate machines. Rebuild n1's machine from a folder that lacks
`CLUSTER-n1.peers` and `CLUSTER-n1.started`: a copy from before the growth, or `DIR/n1` of a cluster that grew under the
earlier release. Start it while the others do not answer, with no bundle in sight. The tester removed the two notes to stand
for such a folder.

**Cause:** only those notes, which `cluster add` and `replace` write, tell the folder from that of a first start. It names no
other node to ask. The changelog's steps for upgrading say how to copy them into `DIR`.

**Narrowed.** If the folder's `bundle_path` is the shared one, the bundle shows that the node has run. If that is away, the
second cluster takes no data. When it is back, the second cluster leaves it alone
(`test_a_second_founding_leaves_the_bundle_of_the_first_alone`). What is left is a `bundle_path` that is empty on that machine:
the default, after `snapshot move`, or a mount point with nothing mounted.

**A fix needs** a first start that is an act of its own. The folder, the empty disk and the silence are exactly those of a
first start, so a token that the first start uses up is in the copy too, and one that expires would stop a folder that is
merely started late. Only a second command can differ, and `efface node` alone must found a cluster.

**Tried: a token outside the folder.** `efface init` put a file into `bundle_path`, and a lone founder needed it and used it
up. The test then passed. But a new cluster whose `n1` was copied to another place never started: it had not answered after
20 s, where the unchanged code had. The manual copies `n1` in this way, under systemd, and makes the places only then. Nor could
the token help where all of `DIR` is copied with the default places. It was not kept.

**Seen:** 2 of 2; it holds with the notes.

**Test:** `test_a_founders_folder_from_before_the_growth_founds_no_second_cluster`.
