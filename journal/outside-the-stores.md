# What a burst costs outside the stores

Of 358 CPU-seconds at full size, the log processes took 54, the serving processes 38, the coordinators 24 and etcd 20. Idling took half a core besides.
Each kind was sampled by its own CPU clock, in smaller runs on four crowded cores. Nearly all profiles are flat. A process that is woken for one erasure
meets cold caches, so a step that takes 30 µs in a loop takes 150 to 300 there.

## What was cut

| Where | What it was | Now |
| --- | --- | --- |
| Waking a store for an entry | A call and its reply | An eventfd (`base/bells.py`). In an earlier trial the calls of a burst fell from 9,050 to 640, and the gain in CPU was within the noise. It is kept because the simulation now rings the same bell |
| Tasks that wait for a state of the log | Every entry woke each: 0.6 of the stores' 20 s while 5,000 erasures arrived | The condition is tested where the entry is applied |
| The snapshots' purge | 200,000 switches of threads for 1,000 tenants. A thread must fetch the interpreter's lock after each system call, from a loop that is busy. About half of 17 s was that | Short objects that are in the page cache of the machine's own disk are read on the loop. `RESOLVE_CACHED` and `RWF_NOWAIT` make sure that nothing waits |
| The erase call | Parsing the reference and sealing the tenant's name were 1.5 of its 3.9 s | A case's reference is parsed once. A caller that gives each erasure its own gains only the seal |
| Looking for overdue nodes | A walk of all open erasures twice a second: 0.6 s | Only while some holder has signed further than another |

Only the counts were compared before and after. Each gain in CPU is below the noise of a whole run on that machine.

## What was tried or weighed, and left

- **Counting refused writes as a flood from the fourth in a minute.** Up to 60 a minute for each serving process wait for an entry, and a full run refuses 7,000 records.
  With the lower limit, 200 refused writes in 20 s made under 15 entries, where they make over 60. It was built and taken out again. Such a write tells its sender who is erased,
  and the manual promises that a token's first 60 outlast a power cut or a lost disk. In the simulation a power cut then lost 36 of 59 calls, for a gain in CPU that was below the noise.
- **etcd's runtime.** An entry costs the three members 5.0 to 8.3 ms. Three rounds of 100 appends, taking turns: 8.3, 7.6 and 7.8 as it is; 8.3, 6.4 and 6.0 with one thread;
  6.8, 5.0 and 8.3 with `GOGC=400`. The client's own CPU varied as much, so neither is a proven gain. One thread would also stand still in each `fdatasync`. Only fewer entries cut this cost for certain.
- **Waking a store only when a search needs the tombstone.** Every write makes the stores of its shard catch up with the log, 40 times a second on the help desk. So few more erasures would share a wake-up.
  Hiding would have to be put off for each tenant, and the count of an erasure needs the slice as it was at its entry.
- **Answering `matched` from the index,** which would spare each erasure a call to a store, about 0.8 ms in all. The index's tags were made for filters, and it has not been shown that they give just the same answer.
- **Idling.** Of 0.5 core on three nodes, etcd takes 0.12, the stores 0.16 to 0.33, and the etcd managers, coordinators, log and serving processes about 0.06 each. No loop has more than a tenth of it.
  Most are the heartbeats, probes and stamps whose periods set how soon a failure is noticed, so they were left. With 5,000 tenants, the stores' walks over all slices add 0.07.

## What stands in the way

The stores spend 0.9 ms on each erasure and replica as it arrives, in about 1.3 erasures a wake-up. Each erasure also brings the benchmark's two aimed searches, a round and two calls
to the serving processes. The ledger takes 0.25 ms for each erasure and node, in six statements of SQLite. A tenant's snapshot keys take 3.7 ms, of which a third is writing and syncing their file.
All but the last shrink only if more erasures share an entry and a wake-up, and the limit of 100 ms on `blocked` bounds that.
