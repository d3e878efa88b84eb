# Cheap searches collapsed in overload

**Found by.** A tester (a model), who offered a node more searches than it could serve.

**How it showed.** A process that could serve 4,500 searches a second served 1,427 of 6,000.

**Cause.** A backlog turned prepared searches off, refusals took most of the time, and a wait for a core was taken for the cost of a search.

**Fix.** Searches stay prepared in a backlog, and take turns by tenant. Refusals are sent late over plain HTTP, and made early on a stream.
The queue counts CPU time, and keeps enough work to stay busy. [The numbers](../overload.md).

**Test.** `tests/http/test_refusals.py`, the tests of a backlog and an overload in `tests/simulation/reads/test_prepared_searches.py`, and those of a shared core in `tests/server/test_fair_queue.py`.

**Cost.** Past 500 refusals a second, a 429 over plain HTTP may come up to 1.5 s late. In overload a search that is served may have queued for 100 ms, in place of 25.
