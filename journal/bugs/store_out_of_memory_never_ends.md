# A store that lacked memory to accept a connection never accepted another

**Found by** a tester (a model), with the script `store_out_of_memory_never_ends`.

**How it showed.** A store was at its `RLIMIT_AS` when a peer dialled it. It lived on, and its port took no more connections, also after
the limit was lifted. Its shards' erasures waited for an operator or for the node's revocation.

**Cause.** A `MemoryError` ended a process everywhere but in the event loop's own callbacks, where it was only logged. That handler also
failed with a `KeyError`, since uvloop gives no message for a failed accept.

**Fix.** A `MemoryError` that reaches the loop ends the process, and the supervisor starts it again (`node/child.py`). The script then passed.

**Test.** `test_a_process_ends_if_it_lacks_the_memory_to_accept_a_connection` in `tests/node/test_platform.py`.

**Cost.** A process now also ends if only one connection's callback lacked memory, where it used to lose just that connection.
