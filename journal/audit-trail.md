# Tokens and the audit trail

## Outcomes

The trail listed commands, so the revocation of the last admin token stood there although it got 409. Look-ups and most
refusals are no commands, and were missing.

A column for the outcome would have left a refused revocation under `revoke_token`, where every existing reader takes it
for done. So a command is listed only if the state shows its effect, and a refusal has an action of its own.

Every entry of the log is kept for ever and read by every process, so one entry a look-up was out of the question. Each
serving process counts, and appends its counts at gaps that double from 0.25 s to a minute. The first version went back to
the shortest gap whenever one passed with no call, so three calls a second would have cost an entry each. It now takes a
quiet minute. The price is that a killed process loses its last counts.

## A starting node

A node that replayed the log cached each token that it met, and a restore did not clear that cache. Clearing it leaves the
moment during the replay. Refusing all tokens until the node has caught up closes that, but a node that restarts with no
majority could then not be asked what is wrong. So only a node that kept its own log goes by it, and it syncs a revocation
when it takes it.

## Many tokens

| With 50,000 tokens, CPU in every process for one revocation | |
| --- | --- |
| Copying the table without the token | 6.8 ms |
| The command names the token's hash | 0.009 ms |
