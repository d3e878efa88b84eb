# Making the door and the gate hard to go round

## The problem

The door, the gate and verification held by convention. A reader had to remember the gate, and about thirty places a guard
that caught only disk errors. After one `MemoryError` half-way through a write, the retry found the item's head and was
acknowledged, and that replica never found the record again. The simulation could not show it: its copies of the listener
and of the request path stopped at exceptions that the real ones turned into 503.

## What was done

| Rule | By |
| --- | --- |
| No read without a round | The gate takes a `ReadIndex`. A round makes one for all its requests |
| No content without the gate | `View` in a store process, and `SearchView` in a serving one |
| One way in | `Replica.apply` |
| A failed change closes the replica | The slice does it itself, so no caller has a guard |
| A bug is a 500 | One function tells a machine's faults from the rest, for requests and for calls |

Python cannot make a constructor private. `tests/engine/test_boundaries.py` reads the source and lists who may call each,
and an import contract closes the engine's packages.

`Internal` is a kind of `Unavailable`. As a class of its own it would have gone through every retry loop, and a bug in one
backup would have ended its primary's process. The price is that a loop which merges failures must take care to keep it.

A search makes one view, and nothing for each candidate. From the gate to the hits, 16 searches at a time of 4,000 vectors,
that took 3.2 to 3.3 µs each against 3.0.

## What is still by convention

- A writer reads the item that it replaces with no view. The test only limits which packages may.
- A peer's view passes no gate, since a suspect replica must be read to be merged. What it gives meets the peer's door.
- A primary's view uses the newest read index that any call has brought, so the built-in workers need no round.

## What went wrong

- Moving the guard into the slice also moved it into the load, where a failed sync now raised an exception that nothing
  expected. Four of 48 schedules with failing syncs found it.
- An artifact whose source has not arrived was first to be hidden. Hidden items are purged, and during a comparison this may be
  its last copy. It is withheld instead: not shown, still exported, and waiting on one missing number at a time.
