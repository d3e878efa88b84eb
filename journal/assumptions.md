# What the code assumes of others

Checked with SQLite 3.55 (apsw), cryptography 51, pycryptodome 4.8, msgspec 0.23, uvloop 0.24, obstore 0.12 and Linux
on x86-64. A number such as #14370 is an etcd issue or pull request. **Wrong** rows are fixed, and are in
[bugs.md](bugs.md) with their tests. *Not checked* means that nothing was opened or run for that row.

## etcd

| Assumption | Relied on in | Source opened | Verdict |
| --- | --- | --- | --- |
| The gateway's JSON, transactions, watches, compaction, learners and membership calls, with the strict check off, work alike in 3.4 and 3.5 | `etcd/` | All 88 tests of `tests/etcd`, run on a 3.5.1 binary made to report a later version | Holds, after the next row. 3.6 and later were not to be had, and were never run |
| Its write-ahead log holds each put's key and then its value, neither compressed nor split | `cluster/etcd/wal.py` | `tests/snapshots/test_folders.py`, on the etcd that the tests run | Holds. The value's own checksum guards against a misreading |
| etcd speaks TLS 1.3 | `base/config/pki.py` | #15152, #15156; the run above | **Wrong** from 3.5.0 to 3.5.7: no node could reach its own member |
| Every release takes our flags | `cluster/etcd/process.py` | #21160, #21163, #22306; other projects' lists of 3.6's flags | **Wrong**: `--max-snapshots` goes in 3.8. `--snapshot-count` stays |
| A write that was answered is on disk | `cluster/control/log.py` | #14370, #14394 | **Wrong** with one member before 3.4.21, which includes the release that we fetch. Not reproduced |
| All members decide a compare-and-swap alike | `cluster/etcd/client.py` | etcd's advice on minimum versions, at second hand | **Wrong** after a crash in 3.5.0 to 3.5.2 |
| An operator's etcd needs no special flags | `cluster/etcd/client.py` | A cluster run on a default 3.4.16: write, snapshot, erase, restart | Holds. That etcd must compact by itself, which the manual now says |
| It holds no log under a new cluster's id | `cluster/etcd/client.py` | A restore onto the same etcd | **Wrong**: the nodes restarted for ever |
| A client certificate is enough for it | `cluster/etcd/client.py` | #10366, #10392, #17025 | Only while etcd's users and roles are off: the gateway cannot log in by certificate. Now in the manual |
| Debian's build works too | `etcd/` | All 89 tests of `tests/etcd` on 3.4.23 | Holds |
| 3.6 takes `--peer-skip-client-san-verification`, and its gateway keeps the field names | `cluster/etcd/process.py`, `cluster/etcd/gateway.py` | Other projects' lists of 3.6.4's flags, and a copy of its gateway's options | Holds at second hand. Neither conda-forge (3.4.16) nor Debian 12 offered 3.6, so it has still never been run |
| A member's folder opens under any later etcd | `cluster/etcd/member.py` | etcd's two posts of 2025 on upgrading to 3.6 | **Wrong** from a 3.5 before 3.5.26: promoted learners and removed members come back, and every repair of ours makes both. A node now refuses that step |
| A crash during our defragmenting does no harm in 3.5.3 to 3.5.5 | `cluster/etcd/upkeep.py` | #14685, #14730 | Holds by reasoning: entries are applied twice there, and a repeated compare-and-swap or trim changes nothing |
| etcd's memory follows what it stores | `cluster/etcd/client.py` | #2403, #15033, #17098; a measurement | **Wrong**: see [control-log-size.md](control-log-size.md) |

## S3

| Assumption | Relied on in | Source opened | Verdict |
| --- | --- | --- | --- |
| A server honours `If-Match` and `If-None-Match`, or refuses them | `bundle/stores/s3.py` | ceph/s3-tests 583; s3gw 674; chimera 471; mountx 19 | **Wrong**: some ignore them, and a replaced writer could then put back erased keys |
| Refusing a versioned write keeps content out of that bucket | the same | The code, then a mock server | **Wrong**: the version shows only in the reply. Versioning that is turned on later still keeps the one write that reveals it |
| Listing and deleting page by themselves, and see all earlier writes | `snapshots/archive.py` | 2,500 objects on SeaweedFS | Holds. Never run against Amazon's own service |
| Only absence reads as absence | `BucketStore.get` | SeaweedFS | Holds for a wrong secret, which is an error. So is a missing bucket, on MinIO |
| Only the given endpoint is used | `BucketStore` | obstore's `S3Config`; a second port on loopback | **Wrong**: `AWS_ENDPOINT_URL_S3` won, unchecked |
| With keys given, no other credentials are sought | the same | obstore's `S3Store` | Holds by its documentation: given values override the environment's |
| A large object is written under its condition, and leaves no parts behind | `BucketStore.replace` | obstore's `put` | Holds by its documentation: with a condition it never uploads in parts |

## SQLite

| Assumption | Relied on in | Source opened | Verdict |
| --- | --- | --- | --- |
| Every page that is read has its checksum checked | `node/databases.py` | `cksumvfs.c`; a byte changed in each file | **Wrong** for the write-ahead log: the changed row was returned, and then checkpointed under a valid checksum. Pages now leave that log at each of our checkpoints, every 10 s, unless a reader holds them just then |
| A bad page reaches the error log before any row is returned | the same | `cksmRead`; the same experiment | Holds: the process ended and left its mark |
| Opening during another process's checkpoint is not taken for damage | the same | 83,333 opens beside 18,730 checkpoints | Holds: no alarm, and none was busy |
| With `synchronous=normal` a power loss drops only the newest commits, and `full` syncs the log | `cluster/control/local_log.py` | The page on that pragma, as quoted by others | Holds |
| One process creates and vacuums a database; the ledger's long transaction blocks nobody | `node/roles.py`, `erasure/ledger_store.py` | Every call of `open_database` | Holds: the others wait for the log process, and only the steward opens the ledger |
| `carray` takes any digests | `cluster/control/local_log.py`, `erasure/ledger_store.py` | Experiment | Holds for zero bytes. It refuses an empty list, which neither maker of an `Erase` can send |
| Temporary files hold no ids or content | both databases | `TEMP_STORE=1`; the schemas | Holds: a sort may spill to disk, but the tables hold digests, sealed names and the caller's `reference` |

## Libraries

| Assumption | Relied on in | Source opened | Verdict |
| --- | --- | --- | --- |
| No AES-GCM key sees a nonce twice | `engine/storage/cipher.py`, `snapshots/` | Our code | Holds: counters from a random 95-bit start, random nonces, or a key that seals once |
| AES-GCM takes our sizes, and short input is a bad tag | the same | Experiment | Holds: it refuses 2 GiB, far above a frame or a content file |
| AES-SIV copes with empty input | `base/sealing.py` | Experiment | Holds: it seals nothing and opens it again, and an empty token is a bad tag |
| Shamir's shares count from 1, come from the system's randomness, and exactly the threshold is combined | `cluster/keys/vault.py` | `SecretSharing.py` | Holds. With one keeper the share is the key |
| msgspec allocates nothing for a length that the input lacks, and bad UTF-8 is a `DecodeError` | every decoder | Experiment, under a 3 GiB cap | Holds |
| A decoder raises nothing else | configuration, the bundle's head | Experiment; fuzzing | **Wrong**: deep nesting is a `RecursionError`, and a huge TOML number a `ValueError` |
| uvloop's clock moves while the loop is blocked | time-outs, leases | Experiment | Holds |
| Its timers are never early | `base/net/connection.py`, `gate/rounds.py` | Experiment | No: 4 ms came after 3.2 ms, and 0.2 ms at once. Harmless, as the sweep looks at the clock again and the gate's timers only pace and give up |
| A TLS connection can be given up at any moment | `cluster/etcd/gateway.py` | uvloop's `sslproto.pyx` and `create_connection`; an experiment | No. If the call is cancelled just after TCP connects, and the server's answer comes in that same turn, uvloop closes the socket, then tries to finish the handshake on it and reports a `RuntimeError`. A hedged call that loses is so cancelled. With etcd and an idle-priority caller on one core, 10 of 48 cancellations did it; no descriptor was left open. Thousands of cancellations without that, and 59 network faults, never did. `node/logs.py` drops the report |
| Our certificates pass the strict checks that Python 3.13's clients make | `base/config/pki.py` | `openssl verify -x509_strict` | Holds |
| No clock matters | `base/config/pki.py` | Our code | **Wrong** for TLS, which etcd always uses: certificates begin two days before they are made, and all end 820 days after, with nothing to warn of it. There is now a metric and an alert |

## Linux

| Assumption | Relied on in | Source opened | Verdict |
| --- | --- | --- | --- |
| A renamed file is durable | `base/config/files.py` | fsync(2), as quoted by others | **Wrong** without a sync of its folder, which the other writers had. Of a new cluster's folders, the topmost is still left to the file system |
| Only our user is at the other end of an abstract socket | `base/net/tcp.py` | unix(7), as quoted by others | **Wrong**: anyone may take a free name and relay the handshake. With `tls` off, the same is true of a free loopback port |
| Only our user can share a port | `server/http/server.py`, `base/net/tcp.py` | socket(7), as quoted by others | Holds |
| A child dies with its parent | `prctl.py` | PR_SET_PDEATHSIG(2const) | Holds: it is the parent's *thread* that counts, and both fork from their main one. A set-user-ID etcd would lose the signal |
| The memory limit is at the root of the control groups | `engine/index/arena.py` | The code | **Wrong** outside a container: a service's own limit was missed |
| `/dev/shm` may be emptied, or written by others | `cluster/etcd/notes.py` | The code | Holds: a missing or foreign file only makes the node ask its peers |
| A hole in the arena is aligned for any page size | `engine/native/heap.c` | The code | Holds: 2 MiB |
| Memory reaches no disk | `node/supervisor.py`, `deploy/efface.service` | The code | Core dumps are off. Swap is off only under the service file; otherwise it is the operator's to turn off |
| Processes see shared memory change in order | `base/counters.py`, `index/native` | The code | The arena uses acquire, release and fences. The board's plain loads and stores are in order on x86. On Arm they lean on the C code's fences and on the interpreter's lock around each cffi call; never run there |
| After a failed `fdatasync`, dropping the cache shows what the disk has | `base/disk.py` | Rebello and others, *Can Applications Recover from fsync Failures?* (its abstract) | ext4, XFS and Btrfs all mark the pages clean, which is what lets them be dropped. [Run on ext4](failed-syncs.md) |
| SQLite opens files through the function that `xSetSystemCall` installs | `node/wal_indexes.py` | SQLite's header offers that call for testing, and reserves the right to change it | Holds today. Each process checks it as it starts, and `apsw` has an upper bound |
| httptools bounds neither a request's head nor its body, and stops at an upgrade | `server/http/intake.py` | `tests/http/test_intake.py` and `tests/fuzz` | Holds. The intake counts the bytes itself, and handles the upgrade |
| systemd takes the unit, and leaves the stamp in `/dev/shm` alone | `deploy/efface.service` | `systemd-analyze verify` of systemd 252; logind.conf(5) | Holds: it misses only the program, and `RemoveIPC` spares system users. Never run as a service |
| Prometheus takes the alert rules, and each can fire | `deploy/alerts.yml` | `promtool` 2.42 on `deploy/alerts.test.yml` | **Wrong** for the first finding of `EffaceLeftovers` |

## Bad input

`tests/fuzz` damages valid frames, handshakes, HTTP requests, lineage, log entries, etcd's values, job tokens, cursors,
notes, stamps, key shares, snapshots, bundles and configuration, under a cap of 8 MiB of allocation. It found three
bugs. After their fixes, its 19 properties passed with `FUZZ_EXAMPLES=10000`. It is not guided by coverage.

The limits were tried at their real sizes on one node, with each process capped at 2 GiB of data, on a busy machine:

| Input | Answer | Time |
| --- | --- | --- |
| A record with 60 MiB of text; with just over 4 MiB | 400; 400 | 0.32 s; 0.02 s |
| A record with just under 4 MiB | stored | 0.10 s |
| A job over 160 MiB of text | 48 MiB, `truncated` | 0.53 s |
| An artifact of 1,010,000 records, through 101 parents | 400 | 0.07 s |
| An artifact of 1,000,000 | stored | 0.15 s |

The limit on sources holds when an artifact is posted. A rebuild may pass it if a parent has grown since. Refusing then
would cost the bystanders their summary, and cutting the lineage would hide a copy, so it is let through.
