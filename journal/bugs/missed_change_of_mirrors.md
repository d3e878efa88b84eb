# A cut-off node read only the mirrors that it knew

**How it showed.** In a review, and then in the simulation. A node was down while a mirror was added. With the bundle away, a token was revoked,
and only that mirror took the entry. The node came back with no majority, read the bundle, found no revocation, and accepted the token.

**Cause.** It took the list of mirrors from its own log. A second fault was in the rule for a mirror that had been emptied and had joined again:
it held both ways, so an old copy of the place could stand for the new mirror.

**Fix.** The tail names a mirror before anything is written to it. So the node applies the changes of mirrors that it finds in the bundle, and
reads again until the list stays the same. Only a later mark stands for an earlier one.

**Not chosen.** Answering "cannot tell" after any missed change is simpler. But two nodes of three that restart ask this before they give each
other key shares, and would wait for the third.

**Tests.** `tests/simulation/bundle/test_mirrors.py`.
