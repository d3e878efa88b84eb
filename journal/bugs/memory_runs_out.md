# Nothing refused writes before memory ran out

**Found by** a model, by reading (K40): a store process ends if its table of heads gets no memory.

**How it showed.** Each of three stores in turn had its address space limited while a client wrote. Each ended within 4 s,
and its supervisor started it again with nothing lost. But all replicas of a shard grow alike, so on equal machines they run
out together, and may again as they load. Erasures then stop too.

**The ending stays.** Half of a change in the table could let an erasure miss a record.

**Fix.** A reserve like the disk's, in `base/headroom.py`. We had declined one, since any other program on one machine could
then stop the writes to all of that node's shards. Two conditions answer that. A node is short only if it holds a quarter of the
memory itself, and a shard refuses only if half of its members are short. Whatever is in doubt counts as free: caches, ZFS's
cache, swap, and figures that cannot be read.

**Tests.** `test_writes_are_refused_before_a_store_runs_out_of_memory` limits a real store's address space.
tests/simulation/availability/test_full_memory.py has the rule for members. The figures of machines and control groups are tested on
copies of the kernel's files (tests/node/test_resources.py), and no real one was filled.

**Cost.** The last 5% of the memory takes no writes. Each store reads a few of the kernel's files four times a second. A
node that locks its memory cannot use the swap that is counted, and then runs out as before.
