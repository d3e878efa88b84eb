# A lost shard is given up with no operator, if nothing is lost

## The problem

From seven nodes up a minority can hold all replicas of a shard. [Carbons](carbons.md) kept its writes, but an operator had to give it up. So its tenants were
down, and its erasures could pass 24 hours, with a majority up.

An automatic step must not leave data less safe than waiting would. The old replicas may only be cut off, and a give-up ends with the destruction of their keys.

## Options

None was timed against another.

| Option | Verdict |
| --- | --- |
| Go by the log, which knows whether carbons are made and which snapshot they need | It knows of no damage, and not whether a mirror has entries that the home lacks |
| Read the snapshot and all carbons first, and then give up as an operator does | The first plan. It reads everything twice, and still proves nothing: a primary that is cut off acknowledges writes until it is fenced, and the model finds damage between the look and the load |
| Give up, and undo that if something is missing | An old replica would go from former to trusted with no merge, and no check of its disk |
| **Give up, and let the load be the proof** | Chosen |

## The design

`GiveUp.is_lossless` puts the shard into `losses.unproven`. It leaves that when it has a trusted replica and its refill has ended.

- Its primary ends the merge only if the snapshot was whole and new enough by the log and the binder, the binder and the entries have no gap, and each carbon and sheet that it
  needed could be read. Otherwise it says why, and tries again every 30 s.
- No holder of an unproven shard is revoked, and each new attempt inherits the duty of proof. Only an operator's give-up lifts it.
- A replica that was trusted, and has lost nothing since, is proof by itself. If one returns, the shard begins again from it, with no snapshot.
- Those that return after the proof, and before their revocation, are merged late. That covers last entries which a bucket has lost without a trace.
- A first look at the binder, the entries and each object's hash spares a give-up that could only wait. It needs no key, and does not read the snapshot.
- It begins after two minutes, as long as a restart may take. A give-up also has outside stores swept, and makes the counts of later certificates lower bounds.

`models/lost_shards.py` passes, and catches 15 planted mistakes.

## Wrong guesses

- Folding the entries while a mirror was away would have written a gap into the binder, which only a serving primary can fill. So a mirror's short outage would have
  needed an operator. An unproven shard now folds only a whole log.
- The binder's count was taken to show any old copy, but [it goes back with the whole bundle](bugs/older_bundle_passed_for_proof.md).
- A holder that owes a merge kept that doubt after its revocation, so its shard never forgot a marker again. That was so after every regrouping too.

## What is left

- If a bucket lost a shard's last entries from every place without a trace, those writes were lost unnoticed. [A witness](write-witnesses.md) now shows that.
- A shard with no trusted replica at its loss has none that counts as proof. If its snapshot then turns out damaged, it needs an operator even once its replicas are back.
- Below seven nodes there are no carbons, and no minority holds a whole shard.
