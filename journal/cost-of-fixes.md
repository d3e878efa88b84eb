# What the fixes since 0.2.0 cost

Release 0.2.0 (7b6c808b) and 0f4a0122 were timed alternately, the release first, three runs each with no warm-up, on an
otherwise idle virtual machine with 32 cores (AMD EPYC). Nothing was tuned, and no run is left out. Fixes after 0f4a0122
were not timed. Each run was these two commands, in a checkout that `./dev run --help` had built:

```sh
python benchmarks/writes.py --dim 384
efface bench --dim 384 --rate 45000
```

**The runs show no cost in searches, small writes or ingest that is larger than their spread.** The median of the main
figure went from 3,912 to 4,414 searches a CPU-second. That is inside the release's range, so it shows no gain either.
The median write p99 during the burst rose from 124 to 133 ms, which is just above the release's worst run.

The machine shares its host, and its cores waited longer for the host's in the release's runs, which favours 0f4a0122. The
quietest pair, the second, gave 4,456 and 4,482. Three runs with this spread could hide a cost of a tenth.

| Each run, in order | 7b6c808b | 0f4a0122 |
| --- | --- | --- |
| Time of both commands, s | 351; 326; 341 | 318; 315; 331 |
| Time that the cores waited for the host's, s | 42.7; 5.9; 23.8 | 3.5; 2.7; 21.2 |

## Ingest and small writes

| `benchmarks/writes.py` | 7b6c808b | 0f4a0122 |
| --- | --- | --- |
| Bulk, chunks a second | 37,625; 56,012; 63,504 | 54,744; 54,220; 58,280 |
| Bulk, CPU time of a chunk, µs | 336; 253; 229 | 249; 251; 233 |
| Small calls, CPU time of one, ms | 17.6; 19.0; 12.6 | 16.0; 15.2; 17.3 |
| Small calls, p50 ms | 15.5; 14.3; 11.6 | 14.2; 13.2; 12.3 |
| Small calls, p99 ms | 40; 28; 20 | 26; 23; 26 |
| Idle cores | 0.395; 0.362; 0.323 | 0.386; 0.353; 0.339 |

## The main job

Five runs were valid. **The release's third was not:** the p99 of its worst 10 s was over the limit. No search failed, and no run
leaked or lost a write.

| `efface bench` | 7b6c808b | 0f4a0122 |
| --- | --- | --- |
| **Searches a CPU-second, in the 90 s from the first erasure** | **3,912; 4,456; 3,710** | **4,414; 4,482; 4,068** |
| Searches a CPU-second with no erasures | 6,619; 7,164; 5,669 | 6,623; 7,210; 6,720 |
| Servers' cores | 9.82; 9.09; 10.67 | 9.35; 9.07; 9.71 |
| Idle cores | 0.429; 0.403; 0.451 | 0.422; 0.410; 0.389 |
| CPU time of a search, µs | 121.5; 109.8; 143.0 | 121.7; 112.2; 122.2 |
| CPU time of a write of 40 chunks, ms | 18.1; 18.8; 21.0 | 17.9; 15.6; 16.2 |
| CPU time of the whole burst, s | 423; 344; 377 | 306; 342; 393 |
| Search p99 with no erasures, ms | 23.6; 23.2; 24.3 | 23.9; 22.9; 23.6 |
| Search p50 during the burst, ms | 13.7; 13.8; 14.2 | 13.5; 13.7; 14.1 |
| Search p99 of the worst 10 s, ms (limit 50) | 43.3; 27.4; **129.5** | 45.1; 34.8; 34.5 |
| Recall@10, large tenants | 0.9795; 0.9801; 0.9786 | 0.9817; 0.9824; 0.9772 |
| Recall@10, small tenants | 0.9925; 0.9940; 0.9939 | 0.9924; 0.9917; 0.9926 |
| Request to `blocked`, p99 ms (limit 100) | 78.1; 77.5; 84.2 | 84.0; 76.4; 76.9 |
| Write p99 with no erasures, ms | 56; 45; 53 | 51; 47; 46 |
| Write p99 during the burst, ms | 124; 114; 132 | 144; 111; 133 |
| Start of the burst to the last certificate, s | 105; 105; 110 | 98; 100; 100 |
| Start of the burst to the last rebuild, s | 116; 109; 127 | 108; 104; 115 |
| Rebuilds for each summary | 1.050; 1.053; 1.049 | 1.049; 1.049; 1.050 |
| Ingest, chunks a second | 57,838; 57,230; 67,536 | 69,424; 75,083; 63,585 |
| Building the summaries, s | 19.1; 21.4; 20.2 | 20.3; 17.5; 22.7 |
| Taking the snapshot, s | 21.7; 20.6; 24.2 | 20.6; 19.6; 18.6 |
| Memory, bytes a chunk | 1,821; 1,832; 1,790 | 1,819; 1,827; 1,819 |
| Disk, bytes a chunk | 2,143; 2,142; 2,143 | 2,144; 2,144; 2,144 |
