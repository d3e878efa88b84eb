# The last node to come back from a total cut could be revoked

Found by a developer (a model), in the simulation, when a change to the bundle's sheets shifted its timing.

**How it showed.** After all nodes had been cut off for long, one was revoked though it was up and in touch again.

**Cause.** The grace after regaining touch ended before that node's last heartbeat had timed out.

**Fix.** The grace is two heartbeats longer (`is_long_gone` in `placement/health.py`).

**Test.** None of its own. An existing simulation showed it.

**Cost.** A node that is really gone is revoked a second later after such a cut.
