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
