# Recall on data that the rule was not made for

## The problem

A tester (a model) showed six ways in which a reply that is not `partial` had a recall far below 0.975. They have four causes:
the rule trusted a centroid whose rows were filtered out; it asked for the tenth best row whatever `k` was; estimates were judged
against other estimates, of which the best are the luckiest; and two bounds on work cut candidates off.

## The options for filters

These were reasoned about, and only the last was built.

| Way | Why, or why not |
| --- | --- |
| Scan every list under a filter | Exact, but linear in the tenant for every filtered search. Hidden rows cause the same fault with no filter |
| Count only the rows that pass | A look-up for each lane, and the best centroid would still stop the scan |
| Go on until a round finds nothing better | Two to three times the work for every search, and no bound on the loss where neighbours are spread thin |
| **Let the best centroid lead the k-th row by no more than it does in nine rehearsals of ten** | One `MIN`. A search whose near rows are gone then looks like a far query, which the rule already takes farther |

## Results

`python -m experiments.recall_kinds`, 120 queries for each cell, at 1d888f0 and after. The kinds of data are in
`tests/index/shapes.py`. Each cell is before, after. The machine was crowded, so the times show only large changes.

| Data | Rows in | k=10 | k=10, nearest group filtered out | k=100 | µs at k=10 |
| --- | --- | --- | --- | --- | --- |
| clusters | disk | 0.981, 0.985 | 0.988, 0.990 | 0.915, 1.000 | 257, 221 |
| clusters | memory | 0.981, 0.985 | 0.988, 0.990 | 1.000, 1.000 | 89, 28 |
| cone | disk | 0.709, 0.999 | 0.447, 0.999 | 0.409, 1.000 | 1759, 13884 |
| cone | memory | 0.975, 0.999 | 0.955, 0.999 | 0.994, 1.000 | 469, 1580 |
| copies | disk | 1.000, 1.000 | 1.000, 1.000 | 1.000, 1.000 | 1359, 44614 |
| copies | memory | 1.000, 1.000 | 1.000, 1.000 | 1.000, 1.000 | 791, 1751 |
| curved | disk | 0.983, 0.988 | 0.980, 0.988 | 0.784, 1.000 | 643, 1135 |
| curved | memory | 0.985, 0.988 | 0.981, 0.988 | 0.998, 1.000 | 201, 220 |
| leaflets | disk | 0.836, 1.000 | 0.658, 1.000 | 0.964, 1.000 | 176, 240 |
| leaflets | memory | 0.836, 1.000 | 0.658, 1.000 | 0.997, 1.000 | 18, 42 |
| manuals | disk | 0.927, 0.999 | 0.810, 0.999 | 0.828, 0.999 | 1095, 1129 |
| manuals | memory | 0.931, 0.999 | 0.820, 1.000 | 0.999, 1.000 | 127, 202 |
| products | disk | 0.995, 0.997 | 0.994, 0.996 | 0.943, 0.999 | 275, 403 |
| products | memory | 0.996, 0.997 | 0.994, 0.996 | 0.999, 1.000 | 99, 97 |
| template | disk | 0.131, 0.939 | 0.129, 0.961 | 0.069, 0.895 | 2287, 35320 |
| template | memory | 0.681, 0.996 | 0.698, 0.996 | 0.879, 1.000 | 1395, 4908 |
| uniform | disk | 0.983, 0.985 | 0.981, 0.983 | 0.878, 1.000 | 319, 279 |
| uniform | memory | 0.983, 0.986 | 0.981, 0.983 | 0.999, 1.000 | 265, 76 |
| wide | disk | 0.988, 0.999 | 0.347, 1.000 | 0.857, 1.000 | 1371, 882 |
| wide | memory | 0.993, 0.999 | 0.383, 1.000 | 1.000, 1.000 | 201, 254 |

At k=1 the least recall after the change was 0.983.

The hybrid search had a floor of its own, from estimates, with the same fault. It is gone, and a hybrid search now scores in full
all that can be among its `candidates`.

## What failed

- The first version lost 9% of the records among 30,000 copies. Scoring a full list of candidates in the middle of a scan wrote over
  the lists that were still to be scanned, since both used one scratch array.
- `template` on disk missed. All 20,000 rows lie within the codes' error, and the search read 8,192 ([now 32,768](bugs/recall_past_memory.md)). With no bound it would
  read the whole tenant on a serving process's loop. Codes of the difference from a list's centroid would end that, but they
  change with every training and every purge.
