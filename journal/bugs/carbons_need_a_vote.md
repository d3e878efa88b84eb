# A primary with no vote could not use the carbons

Found by a test of a recovery in [the copies of writes](../carbons.md). No release had it.

**How it showed.** After a restore or a give-up, a shard never served if its primary was no voter. That is possible at eight nodes, and from ten up.

**Cause.** The primary asked its own coordinator for the snapshots' key, whose shares only voters are given. Before the log had the carbons' public
key, a first write needed them too.

**Fix.** The primary asks the voters, its own node first. Any node gets the public key, which the voter makes if there is none. The private one, which
opens no snapshot, goes only to the primary of a shard that the log shows to be reloading. The voter first brings its log up to date.

**Tests.** `test_write_backups_without_votes.py`.
