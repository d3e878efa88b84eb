# The first half of a write did not fit a frame, and stopped its shard

- **Found by** a model tester, on three real nodes.
- **How it showed.** A record had 4,096 chunks of 4,096 dimensions and 30,000 long subjects. A valid write of 63 MiB gave it one more
  subject and other content. From then on every write to that shard got 503, those of other tenants too.
- **Cause.** The first half of such a write holds the old content and the draft in one item, here of about 131 MiB. The primary had
  stored it, and no frame of 128 MiB could carry it to a replica.
- **Fix.** A frame may have 256 MiB. The API's limits keep a record under 95 MiB, and a draft is no larger than a record.
  Refusing the write was the other choice, but it would have added a limit that a caller cannot work out from the request.
- **Test.** `tests/simulation/writes/test_whole_writes.py`, with the frame and the limits at a sixty-fourth. The simulated network now refuses
  a call that passes a frame, as the real one does.
- **Cost.** A peer can make a process hold twice as much for one call.
