# `Refused` came after half of a batch was stored or erased

- **Found by** a tester (a model), with the script `refused_but_changed`.
- **How it showed.** Behind nginx, a batch whose last item was wrong raised `Refused`, which promises that nothing changed.
  Its first half had been stored, or erased for ever.
- **Cause.** After the 413 of the proxy, the halves were sent as batches of their own.
- **Fix.** A node checks every part, with `"check": true`, before the first is sent. A refusal that still comes after a
  part has taken effect is a `PartlyRefused`, or `Unavailable` if the token was revoked.
- **Test.** `test_a_batch_that_goes_in_parts_is_refused_whole` and its neighbour in `tests/client/test_proxies.py`.
- **Cost.** A batch that a proxy makes the client halve is uploaded twice, and needs nodes of this release.
