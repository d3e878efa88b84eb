"""How the replicas of a shard agree: the primary, its followers, and who should be a member."""
