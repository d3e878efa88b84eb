# Other tenants beside an import

## The problem

Beside an import of four batches at once, other tenants' writes had a p99 of 0.4 to 1 s, against a limit of 250 ms, and their searches up to 190 ms, against 50.
`benchmarks/sick_ward.py --sickness import` repeats that. The same script erases one person with half of the imported records, and then the whole tenant.
On seven cores those two were within the limits before this change: searches took 3 and 5 ms, and writes 19 and 33 ms, in one run with 344,000 imported chunks.

## Wrong guesses

- **That some step of the event loop was long.** A sampler of the loop's turns found none over 47 ms. The four batches each took a step of about 10 ms in every turn, and a small write needs ten turns.
- **That one step a turn would therefore do.** Writes stayed at 357 and 387 ms, against 338 and 365. The four batches also held all of the primary's places for calls at work, so a small write waited until one of them ended.
- **That taking turns costs nothing when nobody else is there.** A lone import became 22 to 41% slower in three pairs of runs on two cores. We think that its calls then share fewer messages and syncs.
  A primary now makes large calls take turns only within 2 s of a small write. Whether the serving process takes turns made no difference that showed through the noise: 12,600 to 18,300 chunks a second with it, and 11,300 to 18,000 without.

## What was chosen

Three nodes with TLS and the load shared five, five and four cores, with 600 searches, 600 chunk writes and 5 erasures a second. The disks were images in memory. Each row adds to the one above. Times are p99s in ms.

| | Search | `blocked` | Write | Imported chunks a second |
| --- | --- | --- | --- | --- |
| Before | 26, 83, 87 | 183, 232, 248 | 445, 600, 621 | 17,000, 16,600, 14,800 |
| A small call passes the large ones that hold the primary's places | 26, 28, 45 | 164, 150, 244 | 479, 561, 661 | 16,000, 16,600, 13,200 |
| Large calls take one step a turn, leave a few turns free after each, and give way to small writes | 23, 31, 58 | 119, 117, 277 | 185, 215, 437 | 15,200, 13,400, 12,100 |
| **They also let the replicas catch up between steps** | 21, 22, 49 | 80, 101, 140 | 131, 145, 213 | 13,300, 13,300, 8,600 |

So an import that has neighbours who write is 20 to 40% slower. The last wait was afterwards limited to 50 ms a step, so that a slow commit cannot make a call pass its time.

Putting imports under the cap on background work was not built. At an eighth of a core, four heavy calls would outlast their callers' patience.

## What is left

Turns do not help when the cores themselves are short. With 1,500 searches and 20 erasures a second on the same cores of a busier machine, searches took 180 to 253 ms beside an import, and writes 558 to 942 ms.
The load generator itself then ran 101 to 195 ms late. The cure would be to admit fewer batches at once while the serving processes wait for cores.
