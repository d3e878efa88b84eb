# Alike vectors: an axis from twelve rows

Times are CPU for the index alone. They are single runs on a machine whose load average was 30 to 80, so trust the counts first.

## The problem

e5 puts all texts in one narrow cone, in which two passages have a cosine of 0.8. The two bits of a code then mostly describe the
cone. In 20,000 real passages a search scanned every row and scored 1,629 in full, where MiniLM needed 32. From disk, each of those is a read.

Taking the mean out cures that. But every code then depends on the rows of the mean, and an erasure must reach it.

## Where the mean comes from

Only the last was built. The others were worked out on paper.

| Option | Why not, or why |
| --- | --- |
| Public passages, through the cluster's embedder | Many users bring their own vectors, and have no embedder |
| The mean of all rows | Every purge would code the whole part again |
| A rounded mean, which one erasure seldom changes | One of 384 coordinates changes too often, except in the largest parts |
| A mean taken from the query alone | The error falls by 1.3 times, where coding across the mean gives 3 |
| Four bits and no mean | The error is as low, but memory and scans double, and the lists still describe the cone |
| **The mean of twelve random rows** | Their own part adds a twelfth to the variance. The purge of one codes the part again, so each removed row costs twelve codings on average |

A vector is `along` times the axis plus `across` times a unit vector. The code is of that unit vector, and one more line of its block
holds `along`. Training, centroids and their verification see only unit vectors, so none of that code changed. The scan adds each row's
own margin of error to its estimate, because a row outside the cone has several times the error of one inside.

**Why it is sound.** Stored frames hold plain codes, so no axis and no code that depends on one reaches a disk. The purge that takes an
anchor makes the new axis before its last wipe, which then takes the old axis, codes and centroids. Verification compares each anchor's key
and locator with the row that is there now, so it fails if that step is skipped, even when the row's number has been used again. What
remains is the anchor's past influence on which list a row is in, as for any row.

## What it gains

| Recall@10; rows scanned; scored in full; µs | Before | After |
| --- | --- | --- |
| e5-small-v2, 2,500 paragraphs of manual pages, with their titles as queries | 0.994; 3,015; 665; 79 | 0.984; 2,660; 43; 41 to 48 |
| The same, 20,000 | 0.997; 20,654; 1,629; 326 | 0.982; 15,508; 46; 99 to 188 |
| all-MiniLM-L6-v2, 20,000, which gets no axis | 0.976; 6,758; 32; 57 | 0.976; 6,795; 26; 39 to 67 |
| The help desk's vectors, 200,000 x 768 | 0.994; 11,664; 336; 205 | 0.981; 4,339; 50; 109 |
| The same, a million | 0.996; 30,984; 590; 597 | 0.994; 16,369; 55; 310 |
| Twenty topics in a cone, 20,000 x 384 | 0.997; 14,714; 3,408; 445 | 0.994; 1,075; 269; 62 to 82 |

At four sizes from 2,500 up, recall was at least 0.982 for e5 and 0.972 for MiniLM. Real vectors were not tried beyond 20,000.

**What it costs.** A row takes 4 more bytes, and adding one record alone takes about 20 µs more. The purge of an anchor takes 0.84 s for a million
rows in memory, and 1.5 s for 200,000 on disk, so a full shard on disk would take about two minutes. Its codes are in memory twice meanwhile.
After a start or a copy, searches cost what they did before until the content has been read. An axis is not made again when the data
drifts, unless an anchor goes.

## What went wrong

- **Recall fell to 0.43 under a filter that dropped the query's own topic.** The remaining neighbours then lie in any list, and the old whole
  scan had hidden that the rule cannot know this. If the best centroid leads the last winner by more than in any usual rehearsal, a search now goes on while
  a round adds a fifth to its winners. That adds 1 to 2% to the rows scanned on other data.
- Where lists tell nearly nothing, the rule saved 4% of the rows and lost some neighbours. A rule that would scan over 80% now scans all.
- A rule that was fitted across an axis does not fit the plain codes of a start, so it is not stored.
- An axis that was made during a copy had each later row read back from the disk. It now waits for the end. Looking for that end showed that a copy never
  brought its rows into memory at all.

## Three smaller changes

| Change | By itself |
| --- | --- |
| A row is scored in full within 2.4 deviations of the last winner, not 3 | 61 rows became 46 on the reference data and 63 became 46 on e5, with recall the same to 0.001 |
| A deep search's least effort is 0.6 times the root of k/10, not 1.5 times | With k = 40, 11,301 rows became 4,679, and recall@40 fell from 0.986 to 0.972. In a million, 978 µs became 390. With k = 100 on the reference data it fell from 0.983 to 0.970. A factor of 0.25 with only the nearest groups gave 0.964, which was too near the promise |
| Only records' rows and a change of size count towards training and calibration | Rebuilt summaries and purges had caused about 17 CPU-s of both in a full burst. A test now forbids both. The burst was not measured again |

On the reference workload (400,000 x 384, three runs each, taking turns), a search took 22.2 to 23.7 µs before and 20.1 to 22.1 after.
