# A writer that got 429 went to the back of the line

- **Found by** a model, when [the line](../crowds.md) was built (K39). There is no script.
- **How it showed.** While a shard was overloaded, each try of a write had the same chance, so no wait was the longest.
- **Cause.** The primary forgot a call when it refused it.
- **Fix.** It keeps the places of the last 16,384 refused calls, by tenant and first record. One that comes again stands before
  all that first came later, and has room of its own if the line is full. An earlier guess was that clients would have to
  send their age.
- **Test.** `tests/simulation/availability/test_turns.py`.
- **Cost.** Up to 4 MB a shard, and twice the bytes of waiting calls. Another write of the same first record may take the place.
- **Left.** A new primary knows no places. Posts of artifacts, and calls that a full serving process refuses, keep none.
