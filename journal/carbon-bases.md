# The copies in the bundle know their snapshot, and come before a change is shown

## The problem

[Carbons](carbons.md) are worth only as much as the snapshot that they add to. A tester (a model) found five ways in which the two left a gap:

| Event | What was lost |
| --- | --- |
| A [salvage](bugs/salvage_drops_carbons.md) gave the archive a new marker | 51 of 52 writes on real nodes, with no warning |
| The cluster had no snapshot yet, or had just grown to seven nodes | The writes before that |
| It dipped to six nodes | All carbons, also those of writes made at seven |
| It was restored | All carbons, though the bundle held them |
| A change was [shown before its carbon](bugs/give_up_loses_shown_write.md) | What readers had seen |

The first three had one cause. Only the binder knew which snapshot the carbons built on, and it guessed 0 whenever they began.

## The base is in the log

A shard's carbons begin in one write of the binder, and its primary then logs `CarbonsBegun`. A shard of up to 4,096 items is copied whole, and needs no
snapshot. Any other builds on the first snapshot that begins afterwards. From the state alone, the log refuses to delete that snapshot, the schedule takes it,
`efface status` shows that it is awaited, and `give-up` and `restore` say whether anything is lost. No options were timed.

| Question | Choice | What was rejected |
| --- | --- | --- |
| Who begins the snapshot? | The snapshots' leader | Each primary did, once a minute, with no back-off and only if there was one already. |
| Does it count as a scheduled one? | No. It is *interim*, and goes once a later one is whole | During an import, seven snapshots by size would push out a week's dailies. |
| The first write? | Its carbon needs only the snapshots' key, whose name stands in for the marker. An abandoned bundle is then listed under the move's name | At first, writes waited 10 s for the archive, and then went on without carbons: a give-up lost them. Refusing them would let the snapshots' place stop writes. |
| A first snapshot that fails? | The archive stays open while there are carbons | Closing it dropped them. |
| Growth? | Carbons begin when the seventh node is added. It logs its first start only once they have begun and their snapshot is whole | At first it joined at once, and status only said that large shards were exposed. |
| A dip to six? | Carbons go on until the next snapshot | Keeping the old ones and making no more. A purge must make new ones anyway. |
| The carbons of 0.3.0? | They stay, and get a new snapshot | Their `builds_on` may be a wrong 0. |

## Sync, copy, show

The primary confirms only the changes that a listed carbon covers. A client's write takes the same steps as before in another order, and one write of the
binder still serves its facts and its carbon. Jobs' results now wait for the bundle too.

A new primary copies what earlier terms have left before it lets any replica show that. It skips this if its own replica was serving and held nothing back,
so reads outlast a failover while the bundle is away. After a restart of the primary, that replica answers only once the bundle does.

A carbon is listed only once its changes are committed, a commit waits for a silent replica, and the last but one is dropped only when a
spare is trusted. So that spare cannot wait for carbons. At first it showed such a change early. Now it is trusted first, and answers readers only once they are listed.

## A restore

A restore of the newest snapshot is treated as a give-up of every shard. The ranges stay where they are, since the carbons of a shard that a record has left
would otherwise replace that record with its stub. Moved records are loaded as in a refill. The old carbon secret is kept in the catalog, and the primaries
seal all items again to the new key. The restored cluster makes carbons until its next snapshot, however small it is, so a second restore keeps them too.

A carbon is now listed only once the bundle has the log entries that its items rely on: their tenant's ranges, model and erasures.

A restore from folders takes the carbons too, unless a loss may have forked the folders. That merge gives records new numbers, which the carbons' artifacts would not cite.
It also gives a record that has changed its shard a seqno above every carbon's, so at first the folders' old version won, with no warning. Such a record
is now compared by its version.

## Wrong guesses

- The interim snapshot was first kept until a later automatic one. With the schedule off, it then kept every marker of a deletion from being forgotten.
  So did the last interim one, which is now replaced after `deleted_keep_s`.
- One test of two eras failed once clusters had a snapshot from the start. It fails under 0.3.0 too if it takes one: both nodes of the old side have then
  forked from the new log, and their shard waits for its third node. [It now comes back by itself](lossless-give-ups.md).
