# A post of artifacts that got 429 went to the back of the queue

**Found by** a model, by reading.

**How it showed.** While a tenant posts faster than its shard stores, each post waits 7 s and is refused. One that came again
waited behind all that had come since, so it could be refused for ever.

**Cause.** Records had turns that keep a refused call's place. Artifacts waited at a plain semaphore.

**Fix.** They wait for the same kind of turns, four at once for each tenant. A call is known again by its first artifact.

**Test.** `test_a_refused_post_of_artifacts_keeps_its_place_before_those_who_came_later`.

**Cost.** A post is refused at once if 1,024 of its tenant wait. It keeps its place then, too.

**Left.** A serving process that has no room for a request refuses it unread, so it cannot know the call again.
