# A job whose records were in constant use was never done

**Found by** a tester (a model), with `edits_keep_summary_away.py` and `edits_keep_chunks_unembedded.py`.

**How it showed.** After one erasure, a summary of 200 tickets stayed away for as long as its other tickets were in use. With
an edit a second, all 34 builds were `expired`. With appends, none was offered. The unchanged chunks of a chat whose last
chunk kept growing got no vector.

**Cause.** Three rules had no bound: an edit expires a build, a build waits until no record awaits its embedding, and an edit
expires a record's whole embedding.

**Fix.** After three such setbacks over 20 s, a job is overdue (`shard/jobs/setbacks.py`). A build then waits only for the
versions that it already waited for, is stored despite an edit, and is queued again. Its children do not wait for that next
build. An embedding is stored for the texts that still stand. An erased input refuses a result as ever.

Two promises meet here: a result from replaced text is `expired`, and a summary comes back. The stored result is what a
slightly quicker worker would have given, which the manual allows until the next build. To store every such result at once
was simpler, and would have given up the first promise where it costs nothing to keep.

**Test.** `tests/simulation/jobs/test_busy_records.py`.

**Cost.** While its records stay in use, such a summary is built again every 20 s or so.

The first form of this fix had [three bugs of its own](overdue_builds.md).

A later tester (a model) saw a summary away for 303 s over one chat that always had a reply to embed
(`summary_over_a_live_chat_is_away_for_minutes.py`). Such a build is looked at once a minute, and needs five looks. The wait has a
bound and breaks no promise, so the manual gives it, and no fix was tried. A shorter pause would plan every build behind a large import
more often. Waking the build when the record's version changes needs a new reply from the other shards.
