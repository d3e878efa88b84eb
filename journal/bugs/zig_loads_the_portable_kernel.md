# An installation without a compiler ran the portable kernel

**Found by.** A model tester, running `./dev test` on a fresh clone with no compiler, on an AMD EPYC.

**How it showed.** One test scanned 18,052 rows against a limit of 18,000, and took three times as long as under gcc. A profile named `kernel-0.so`.

**Cause.** The kernel asked `__builtin_cpu_supports`. In the runtime that zig (clang 22) links, that found no feature on this processor, not even its vendor.
The first guess, a missing `__builtin_cpu_init`, changed nothing.

**Fix.** The features are read from `/proc/cpuinfo`. On two crowded cores, `./dev test` fell from 19 to 11.5 minutes of CPU.

The test's limit lay within the spread of its draws (16,280 to 18,357 over seven), and other rounding is as good as another draw.
It now holds for the mean of five draws, and recall for each.

**Test.** `tests/index/test_kernel_level.py`.
