# A part of a spread tenant gets less effort

**Problem.** Each of a tenant's twelve parts was scanned far enough to find its own ten best rows, although it holds about one of the tenant's ten.
And two full parts had more lists than could be ranked at once, so they were never scanned together.

**Design.** The calibration also notes how far a part's nearest row lies above its tenth, and how much less of a scan finds that row alone. A search moves
towards that rule as the part's share of the winners falls from ten to one. A part that proves to hold more than its share is scanned as before,
and so is one with a filter. A node is told how many times more shards the tenant has than it searches.

One run each, for the tenant's ten best rows:

| Data; parts | Rows scanned before; after | Recall before; after |
| --- | --- | --- |
| Reference, 100 million of 12 dimensions; 6 of 12 | 343,000; 240,000 | 0.996; 0.987 |
| Reference, 2.4 million of 12; 12 | 91,000; 68,000 | 0.992; 0.987 |
| Reference, 1.2 million of 384; 12 | 31,400; 27,000 | 0.985; 0.979 |
| 22,000 sentences of these documents by all-MiniLM-L6-v2, with titles as queries; 2 | 9,400; 9,300 | 0.964; 0.968 |
| The same; 8 | 14,700; 12,600 | 0.976; 0.972 |
| The same; 12 | 17,300; 14,300 | 0.985; 0.979 |
| The same, split by topic; 8 | 19,000; 17,200 | 0.972; 0.975 |

With one hit the real sentences kept 0.98 or more, and with 40 nothing changed. Five made-up shapes of `tests/index/shapes.py` in eight parts kept 0.98 or more,
and only one of them gained. Six parts of 300,000 rows at 384 dimensions gained 1%. Large parts of real embeddings were not measured.

**Cost.** A reader's working memory may grow by 1 MB. The two figures are not stored, so after a start a part has no ease until it is calibrated again.

**Test.** `tests/index/test_spread_parts.py`.
