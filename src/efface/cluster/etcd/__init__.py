"""etcd, which orders the control log: our client, the member that a control node runs, and the old-disk check."""
