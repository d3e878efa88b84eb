# A slow reply from one shard undid the `seen` that another had given

- **Found by** reading the client.
- **How it showed.** In a spread tenant, a write was fenced by the same client's earlier write, which had long been answered. It cost a second
  request. In the test, nine of a record's ten writes did.
- **Cause.** A reply's token repeats the request's seqnos for the shards that it did not reach, and the client kept the last reply's whole.
- **Fix.** The client takes only the seqnos that a reply has changed. It does not take the highest, since one from another history would then stay.
- **Test.** `tests/simulation/writes/test_hot_records.py`.
