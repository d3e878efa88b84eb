# One lost reply to `move --abandon` destroyed the snapshots that were to stay

Found by a tester (a model), with `retried_abandon_destroys_snapshots`.

**How it showed.** A move waited at `clearing`, and the operator repeated it with `--abandon`, as told. The reply was
lost, the client sent the call again, and every snapshot was deleted, with exit 0.

**Cause.** The first try ended the clearing. The second found no move, and abandoned the sound places in force for
themselves.

**Fix.** The leader looks at places that are to be abandoned for themselves, and changes nothing if they are sound. See
[the design](../repeated-operator-calls.md).

**Tests.** `tests/simulation/snapshots/test_repeated_moves.py`.

**Cost.** `--abandon` no longer discards the snapshots of a sound place that stays in force; `snapshot delete` does.
`AdvanceArchiveMove` has one more field.
