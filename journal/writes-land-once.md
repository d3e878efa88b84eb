# A write lands once

**The problem.** `seen` kept a late try from landing, but a sender that was fenced took the newer token and went again.
If its own lost try was what had changed the item, and another writer had replaced that, the write landed twice and undid
an acknowledged one. Both the Python client and a node that retries for a caller did so.

| Option | Why not, or why |
| --- | --- |
| After a lost try, give up unless the content is the same | A new client's token is `""`, so each of its updates is fenced once. All of them would fail in every failover. |
| The same, with a fresh token fetched before each write | A second round trip for every write, and an `embed` job between the two still makes a false doubt. |
| Remember recent calls in the replicas' memory | A restart forgets them just when they are needed. |
| An idempotency key in the request | Exact, but a new field in every write, which an older node refuses and a program with `seen` does not send. |
| **The item remembers marks of its writes** | No new request field and no round trip. It is replicated, moved and restored with the item. |

A mark is a keyed digest, of 6 bytes, of the item as it was sent and of its token. So all tries of one write share it as
long as the sender keeps its token, which is the rule after a lost try. A node that tries for a caller uses the request's
time in place of a token. An item keeps the marks of its last eight changes, and of its first: a try with the token `""`
can only have created it. For the changes between, it keeps the last seqno in each shard, and a token below that leaves
the answer in doubt. Senders therefore drop their tokens every minute.

A fenced write that would change nothing is let through, which answers `stored` when the lost try is still current. It
is not, if the call names that id twice: the second write would pass the fence behind the first.

**Doubt where there was no need:** a lost try, and then over eight changes to that item since a token of at most a minute.
The caller gets `Unavailable`. A tester (a model) showed two more, which are mended (`reimport_false_replaced`,
`lost_reply_alone`). With the token `""`, a second import had the same mark as the first, so the client now draws a random
token of no tenant. And a repeated request for a build was not let through once a parent had changed.

**Cost.** About 25 bytes an item, and up to 200 for one that has changed often. One digest of each item as it arrives.
One more round trip a minute for each tenant that a client updates.
