# A late try of `rotate_keys` put a retired signing key back in force

Found by a developer (a model), while reading every operator's call for [unsafe repeats](../repeated-operator-calls.md).

**How it showed.** A request with the former key was accepted after a later rotation.

**Cause.** The node took the key to be replaced from its present state, so any request followed any other.

**Fix.** A key that is among the earlier ones is refused.

**Tests.** `tests/cluster/test_identity.py`.

**Cost.** None.
