# Cleaning the `meta` that release 0.2.0 kept through erasures

Release 0.2.0 [kept an artifact's `meta`](bugs/artifact_meta_keeps_erased_words.md) when it rebuilt the artifact after an erasure. The new lineage
leaves the erased record out, and nothing stored says why a build took place. So the upgrade cannot tell that `meta` from one that an edit's rebuild has kept.

| Option | Why not |
| --- | --- |
| Take all `meta` in a tenant that had an erasure | Most artifacts with a recipe are posted empty and built once, so nearly all that is lost would be harmless. |
| A pass by each primary | The `meta` is served until the pass comes, and a restore from an old snapshot or old folders would need the pass again. |
| Treat the artifact as erased | Its text would be away until a worker has built it again, though that text is clean. |

The door takes the `meta` instead (`engine/old_meta.py`), so starts, copies and restores all follow one rule. It applies in tenants that had an erasure when
the cluster left version 4, to artifacts whose version is not the first that their last post could have led to. This release marks its own builds. The
snapshots' purge opens the rows that 0.2.0 listed as having `meta`, and runs once after the upgrade by itself.

Names follow the same rule. An artifact that may have been rebuilt goes if a part of its id, kind or recipe is the id of a person who was erased before the
upgrade. A first version is spared, so a stranger's `topic/billing` is lost only if it was rebuilt and a person called `billing` was erased.

Two errors remain. The stored data does not tell their cases apart, so less of one means more of the other. Listing the doubtful artifacts for the operator was not tried.

- An artifact that was rebuilt only for an edit loses its `meta`. So does a first build whose version has jumped, after a failover or in a spread tenant.
- An artifact that an erasure reached between its post and its first build keeps it. It looks exactly like any other first build. The manual says to post
  such an artifact again.

**Tried, and failed: doubting first builds too** ([the patch](../experiments/doubt_first_builds.patch)). The expected failure passed, and
`test_the_upgrade_spares_the_meta_of_a_bystanders_first_build` failed. Hiding that `meta` in place of taking it was not built. It would hide the same
bystanders' `meta`, leave her words on disk, and need a new call by which an operator releases the rest.
