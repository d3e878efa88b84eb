# One wide redaction stopped its shard

**Found by** a tester (a model), with `wide_redaction_stops_shard.py`.

**How it showed.** A record's 35,000 subjects were redacted to 35,000 others. The write got `unavailable` for good. After the next
restart the shard took no tenant's writes and completed no erasure, while the cluster said that it was healthy.

**Cause.** The dropped subjects and the new ones went into one entry of the control log, which holds 1 MiB. The staged version was
committed already, and a primary must finish those before it takes writes. It tried for ever, and `insist` swallowed the error.

**Fix.** A long list of the subjects that stay is logged first, in parts, under the new key. That key stands for no record until
the redaction names it, so a redaction that is then abandoned leaves nothing that binds. The dropped subjects alone always fit.
Refusing the write would not have freed a shard that is stuck already; this way its next primary finishes the redaction.
[Every other proposer](../entry-sizes.md) was checked, and [such a stall now shows](../stalled-work.md).

**Test.** `tests/simulation/erasure/test_entry_sizes.py`

**Cost.** A redaction that keeps over 4,000 subjects takes one more entry for each 4,096. No format changes.
