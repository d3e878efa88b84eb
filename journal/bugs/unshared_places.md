# Separate machines ran without a bundle, or hung on the first one's

A documented limit (N3, N4, N53, D6), and two finds of a tester (a model), with the scripts `replaced_only_node_is_stranded`
and `grown_cluster_hangs_on_first_machine`.

**How it showed.** With the default places on separate machines, the cluster only warned, and old copies of all folders then
brought erased people back. A lone node that was replaced or joined by other machines left the bundle behind, and no erasure
was acknowledged without that machine.

**Cause.** The nodes gave the bundle up on their own authority. And a new node was asked whether it saw the bundle only once
it had a vote, when the node that saw it had left or there were snapshots.

**Fix** (`cluster/bundling/sharing.py`).

- Founders on several machines do without a bundle only under `require_bundle=false`. Until that is decided no tenant is made.
- A new node logs its first start only once it sees the bundle, or may do without. Until then nothing passes to it. With
  snapshots it must see it, since a restore from a bundle that was left behind would lack erasures.
- In a cluster of two, both nodes must see the places, since either may become the only one.

**Rejected.** Refusing the default places in `efface init` and `cluster add`. No setting says whether a path is shared: the
defaults are shared when DIR is a network folder, as in `efface chaos`, and an absolute path may be local to each machine.

**The scripts** stand for other machines by other folders on loopback, which counts as one machine.
`grown_cluster_hangs_on_first_machine` now ends in its set-up: the new nodes stay out and name the cure. A copy that follows it, with
`snapshot move` and the second `add` again, holds on real nodes: with n1 dead, erasures are acknowledged.

**What no fix can reach,** where the operator does without. If every folder is put back, nothing is left that knows of the
present (N4), and the same holds for a backup that includes the bundle. After a power cut a bare majority cannot tell that from
its own disks either, so it waits for one more node (N53).

**Tests.** `tests/simulation/control_log/test_separate_machines.py`.

**Cost.** A cluster's first tenant waits until the bundle is begun. No node joins while the bundle is away, unless it may do
without. A new node's first start takes one more entry.
