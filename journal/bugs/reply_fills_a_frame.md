# A preview or a search with a very large reply got 503 at every try

- **Found by** a model, by reading, while [a like bug](preview_reply_too_large.md) was fixed. There is no script.
- **How it showed.** A preview whose lists held millions of ids, or a search through another node whose candidates held over
  128 MiB, was told to try again. The nodes that had been asked were shunned, and the search made its own node unhealthy.
- **Cause.** The reply passed one frame, and that failure looked like a node's outage.
- **Fix.** Both have a stated limit below a frame. A preview gets 413, at which the client and `efface erase` halve its targets.
  Ids are counted before any is read. A search gets 400 `too_much_text`, and no node is blamed.
- **Weighed.** Shorter lists for many targets: a list would then depend on what else was asked. Replies of several frames, or
  a second round for the hits' text: it takes nearly 2,000 candidates of 64 KiB, or text full of escapes, to reach the limit.
- **Tests.** `tests/simulation/reads/test_large_replies.py`.
- **Cost.** A preview that is halved has no `total`. One that lists over 1,300,000 ids or so is refused, though it fitted a frame.
  A node that holds the whole tenant still answers a search that another refuses.
- **Left.** Records with over 65,536 addresses were [parsed at each preview](preview_never_answers.md).
