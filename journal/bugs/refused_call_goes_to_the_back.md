# A call that a full serving process refused kept no place

Found by a tester (a model). It has no script.

**How it showed.** Clients that sent their next call at once filled a process. One that paused a second after each 429 was never served.

**Cause.** A free place went to whoever came next.

**Options.** A queue would hold bodies and make refusals slow. More places for repeats would lift the bound.

**Fix.** `server/http/line.py` remembers up to 65,536 refused calls by a hash, for 15 s from each refusal. It holds an eighth of the places
for those that were refused first. A call with no valid token holds none. Erasures and searches have their own queues, as before.

**Tests.** `tests/simulation/availability/test_refused_calls.py` and `tests/http/test_line.py`.

**Cost.** If refused calls do not come back, up to an eighth of the places stay empty for up to 30 s.

**Not covered.** Each process has its own line. A body that finds no room is refused before it is read, so nothing identifies it.
