# Nothing refuses writes before memory runs out

Found by a model, by reading (K40): a store process ends if its table of heads gets no memory.

**Tried on real nodes.** Each of three stores in turn had its address space limited while a client wrote. Each ended within
4 s: one in the table, and two in Python. Its supervisor started it again. No write failed, all 10,000 records were there, and
an erasure completed.

**The ending stays.** Half of a change in the table could let an erasure miss a record, and Python's own objects fail in the
same moment. Under Linux's defaults the kernel kills the process before any allocation fails.

**What is open.** All replicas of a shard grow alike, so on equal machines they run out together, and may again as they load.
A reserve like the disk's would refuse writes first. It was not built: any other program on one machine could then stop the
writes to all of that node's shards.

**Test:** `test_writes_are_refused_before_a_store_runs_out_of_memory`, expected to fail.
