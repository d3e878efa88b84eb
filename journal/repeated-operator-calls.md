# Operators' calls that are repeated

**Problem.** The client repeats a call whose reply is lost, and the manual says that a command may be run again after
exit 3. A second `snapshot move --abandon` [destroyed every snapshot](bugs/retried_abandon_destroys_snapshots.md).

**Options.**

- A request id alone covers the client's tries. It misses a command that is run again, and a clearing that ends by
  itself just before the operator abandons it.
- Refusing to abandon a place for itself covers those. But a destroyed mount is usually replaced at the same path, and
  that must keep working.
- Taking any call that equals the last move for a repeat fails when the new place is destroyed in its turn.
- Looking at the places tells all of these apart. If they hold the archive's marker and the cluster's tail, and the key
  is not lost, the operator's word that they are destroyed is out of date.

**Choice.** The leader looks, and the client sends a request id as well. Only the id stops a late try from undoing a
later move.

**What failed.** A call that abandons a clearing goes on as a plain move. At first, a repeat could abandon that move
whenever the leader reported trouble. A test that repeats the call every 0.3 s met a stale report during `switching`,
and lost the snapshots. Now a repeat can abandon only that move's clearing, which loses none.

**The other calls,** by reading. [`give-up`](bugs/give_up_refused_after_giving_up.md) and
[`rotate_keys`](bugs/late_rotation_revives_key.md) needed fixes. Deleting a snapshot, removing a node and revoking a token
name something whose id is never used again. `reembed` names the version that it follows. A repeated snapshot, rebuild or
rotation of a data key only does its work twice. A repeated `create_token` leaves a token whose text nobody has.
