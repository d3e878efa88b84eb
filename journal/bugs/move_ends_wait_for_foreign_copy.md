# A move ended an erasure's wait for a foreign plain copy

**Found by** a tester (a model), with the script `move_ends_wait_for_foreign_copy`.

**How it showed.** With `encrypt=false`, an erasure waited for a `.bak` file among the snapshots. After a move it completed
as `verified`, and the text was still in that file.

**Cause.** The verifier looks only at the place in force, and clearing looked only at efface's own files.

**Fix.** A move is refused while the verifier would wait for such a file. If one turns up during the move, clearing waits
until it is removed.

**Test.** tests/simulation/snapshots/test_left_places.py.

**Cost.** Two more listings of the old place.
