# A compare-and-swap in a folder, and buckets as they are

## The folder

The bundle's tail may be written by any node and by `efface restore`, so the claim that fenced one snapshot leader from
the last was not enough: `replace` in a folder ignored its tag.

| Way | Why or why not |
| --- | --- |
| A lock file | A frozen process keeps it, and breaking it after a time needs a clock. Not built |
| A new name for each version, made with `link` | Deleting old names lets a frozen writer make one again. Not built |
| **Make a draft, delete every rival's draft, compare, rename** | Of two rivals one sees the other's draft, and reads only after that has landed or gone |

Rivals can delete each other's drafts, so each tries again after a random pause. Four processes that counted to 400 on one
name won each number once. 500 swaps of 1 kB in a row took 2.3 ms at the median and 7.0 at p99 in a local folder, and
7.1 and 9.4 on MinIO 2025-01, on a machine with a load near 30. NFS was not run: the read opens the folder first, because a client may
otherwise remember a name that another machine has renamed.

The tag is the SHA-256 of the bytes. Reading 382 MB of content through `get` then took 2.1 CPU-s where it had taken 1.1, and 1.8
through a range, which has no tag. Those are single runs on a busy machine.

## Buckets

A write that fails may have landed, and obstore does not repeat a conditional one. So after any failure or refusal the store
reads the object: our bytes mean success, the old tag means try again, and anything else is a conflict. It had been
reported that 119 of 200 claims fail on MinIO, which closes the connection after a 412. That did not happen here, with the
old code or the new (0 of 200 each), so the tests drop requests and answers with a server of their own.

Servers differ in what they take for a tag. One probe for each client finds out whether the quotes must go, and whether
`If-Match` passes on an absent name; if so a `HEAD` comes first. That leaves a gap only against a deletion.

The version id in a write's reply was the wrong test for versioning. It comes after the write has landed, it is absent once
versioning is suspended though the old versions stay, and some servers send one and keep nothing. The bucket is now asked, and
listed if versioning was ever on. obstore has neither call. botocore would be a large dependency with its own search for
credentials, so the two requests are signed in 20 lines, which MinIO and SeaweedFS check in the tests.
