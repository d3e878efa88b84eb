# A batch was not halved after a failover, and was then called unchanged

**Found by** a tester (a model), with `halving_lost_after_failover.py`. It came with the rule that a refusal after a try of unknown
fate is `PartlyRefused`, and was in no release.

**How it showed.** One node's proxy went silent, and the next refused the batch with 413. The call raised a plain `Refused`, which
blamed one small item.

**Cause.** Halving lay outside a batch's tries, so each half began anew, with another `seen`. That is unsafe after a try of unknown
fate, so it was left out, and the error for a single item then replaced the `PartlyRefused`. A refusal inside a first half that had been
halved again was also plain, though a quarter was stored.

**Fix.** Each try is halved by itself, with its own `seen` and only the items that still wait. `change_in_parts` notes in one place
whether anything may have changed, and every refusal leaves through that place.

**Tests.** `tests/client/test_halving.py`.

**Cost.** If more items are fenced than a proxy takes at once, their next try is halved and checked again.
