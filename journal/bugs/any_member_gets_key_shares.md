# Any member was given the shares of any key

**Found by.** A tester (a model). It is part of B39, and has no script.

**How it showed.** One node asked the keepers for the shares of another's data key, and got them.

**Cause.** `Keeper._give` did not know who had called.

**Fix.** A handler can now read its caller. A node is given the shares of its own keys, and a voter those of the snapshots' key. To serve only
the owner would stop erasures: the leader deals an absent node's key again, and sets aside the keys of a lost node's last copies. So the
keeper also serves the voter that it takes for the leader. Nodes may differ on who that is, so any voter will do while the log shows that
the owner is away or that the dealing is not whole.

**Test.** `test_a_member_is_given_no_share_of_another_nodes_key`.

**Cost.** None.

**Left.** A captured member can still append to the log, and so make itself a voter or mark a node as away. It then leaves an entry that shows it.

**Tried.** `experiments/endorsed_tokens.patch` takes an admin token only with the operator's signature. It also gives another node's share only
to the leader, and only if the keeper has itself missed the owner. The expected failure then passed, as did `tests/simulation/proof/test_keys.py`.
We did not take it, because the three tests that come with it fail:

| What still happens | Why |
| --- | --- |
| The member names an operator's key of its own, and signs with that | `Entrust` cannot need the old key, since it is the cure for a lost one. The recovery key only decrypts. |
| The member removes another node with no token at all | It appends the command itself, so an admin token gives it nothing new. |
| `POST /v1/tokens` makes no admin token | Its caller has a bearer token, and not `signing.key`. |

To sign with a key that follows from the caller's token would keep that call. But clients send their tokens to every node, so the member
has one after the next `efface status`. The rule for shares would stop the leader from dealing a living node's key again, and by our reading a
member that has had a node removed needs no such excuse. A cure needs tokens that no node sees, and every command checked by a majority, which is another design.
