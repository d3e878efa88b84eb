"""How the replicas of a shard agree: the primary, its streams to the peers, and who should be a member."""
