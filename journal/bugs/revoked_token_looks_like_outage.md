# A revoked token raised Unavailable while one URL answered 5xx

**Found by.** A tester (a model), in [node proofs](../node-proofs.md). No release had it.

**How it showed.** Each of three nodes had its own nginx, and one node was dead. A call with a revoked token was tried for all of `retry_s`,
and then raised `Unavailable`.

**Cause.** A 401 in place of a proof may be a stranger's, so any other answer outweighed it, even a proxy's 502. The new tests showed a second cause.
A node that gives no proof counts as gone, so it was never asked while another URL gave any reply.

**Fix.** Only a node that has given a proof counts against a 401. The refusal holds once all URLs have been tried, if more gave it than gave a proof.
While any URL refuses the token, a call tries those that seem gone before it repeats one.

**Tests.** `test_a_wrong_token_is_refused_though_one_url_answers_with_an_outage` and `test_a_token_is_refused_if_more_refuse_it_than_know_it`.

**Cost.** Strangers who hold more of the ports than living nodes do can turn an outage into `Refused`. They still get no token. One 401 against one
node that knows the token and cannot answer stays `Unavailable`.
