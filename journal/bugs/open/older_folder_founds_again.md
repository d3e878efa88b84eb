# A founder's folder with no note of the growth founds a second cluster

**Found by:** a tester (a model), on real nodes. Open. The earlier release has it too.

**Severity:** high, but narrow. The second cluster acknowledges writes and erasures that the real one never learns of.

**Promise:** P1.

**Trigger:** grow a cluster from one node to three on separate machines. Rebuild n1's machine from a folder that lacks
`CLUSTER-n1.peers` and `CLUSTER-n1.started`: a copy from before the growth, or `DIR/n1` of a cluster that grew under the
earlier release. Start it while the others do not answer, with no bundle in sight. The tester removed the two notes to stand
for such a folder.

**Cause:** only those notes, which `cluster add` and `replace` write, tell the folder from that of a first start. It names no
other node to ask. The changelog's steps for upgrading say how to copy them into `DIR`.

**A fix needs** a first start that is an act of its own, so that an empty data folder alone never founds a cluster.

**Seen:** 2 of 2; it holds with the notes.

**Test:** none.
