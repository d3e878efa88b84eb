"""What all nodes agree on: the control log, the etcd that orders it, and the keys that they share."""
