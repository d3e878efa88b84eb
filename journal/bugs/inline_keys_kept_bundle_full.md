# Deleting snapshots freed nothing of key files that lay in a manifest

**How it showed.** A burst had put 20 slices' key files into their manifest, and the bundle then passed its quota. Deleting the only
snapshot that showed them freed none of their 14,000 bytes, and no erasure was acknowledged. With key files of their own, it was at once.

**Cause.** A full place is freed by deletions alone, and those spared every manifest that the head lists.

**Tried.** Once no snapshot is kept, the manifests go too. The head then lists missing ones until the shards are thinned, as it
already did with key files.

But while any snapshot was kept, up to 2 MiB a shard stayed.

**Fix.** Key files are files of their own again.
