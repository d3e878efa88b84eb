# Every cluster has a bundle, and a lone node founds one only on the operator's word

## The problem

Three known issues had one cause: a cluster could serve tenants with no witness outside its own disks.

- With `require_bundle=false`, or on one host with a folder for each node, old copies of all data folders brought erased people back.
- Such a cluster could not start with a bare majority after a power cut.
- An old copy of the only founder's folder founded a second cluster, if its machine had nothing in `bundle_path`.

Doing without also needed rules of its own: a majority of all nodes stood in for the bundle, entries were copied to the voters before
a reply, and a new node could make the cluster give its bundle up. Two leaks had been found in those.

## Doing without

| Option | Why not |
| --- | --- |
| Keep the setting, and warn | That was the state before. Nothing can repair it, since old disks and the present ones look alike |
| Refuse to open a cluster that has none | Its data would need the old release to get out |
| Open it, take the operator's commands, and serve tenants once `efface snapshot move` has given it a place | Chosen |

The nodes still begin a bundle by themselves when they find that they share the place. While converting the tests, I found that
the one voter of a newly recovered control store then took its own folder for shared. Two nodes must now see it.

## The founding

To a lone founder, a first start and a start from an old folder are the same in every byte. A token that the first start uses up had
[been tried](bugs/older_folder_founds_again.md), and was dropped because a founder whose place is made after `efface init` never started.
`efface found` is the second command that this case needs.

| Where the token is | Why not |
| --- | --- |
| In the node's folder | It is in every copy of that folder |
| An empty tail in `bundle_path` | Copies of the cluster's folder on several machines would all have its origin, and pass for one shared bundle. Earlier releases also left empty tails behind |
| An object of its own in `bundle_path`, deleted before the first tail is written | Chosen |

The node waits before it stamps its disk or starts etcd, so it can still join the real cluster when that answers. Several founders need no
token: they ask each other, and an empty mount point is not shared. A copy that includes the token is a copy of the bundle, which nothing can tell from the present.

## What it costs

- Several machines need a shared mount or a bucket.
- A lone founder needs `efface found` if its `bundle_path` is made later, or its folder is copied without it.
