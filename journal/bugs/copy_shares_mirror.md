# An erasure on a copy of a cluster erased in the original too

**Found by** a tester (a model) who read the code, before any release.

**Cause.** A copy of a cluster's folder brings its own bundle, since the default path is relative. A mirror's path is
absolute, so the copy went on writing to the original's mirror, under the same origin, generation and mark. The original
found entries there that had forked from its log, and kept their tombstones, as it does for any fork. Somebody who tried
an erasure on a copy so lost that person's records in both.

**Fix.** Adopting a copy of the bundle drops the mirrors, and a mirror's gate names the adoption that it belongs to. The
copy cannot tell whether the original lives, so it never takes such a place over by itself.
`test_a_copy_of_the_cluster_leaves_the_originals_mirror_alone` has the case.
