# The start of a burst of erasures rebuilt summaries that it took again at once

- **Found by** a developer (a model), when a change to the control log shifted the simulation's timing.
- **How it showed.** `test_a_burst_rebuilds_each_summary_about_once` allows 27 builds for 21 artifacts. It passed by the luck
  of its seed: before that change, 11 of 16 other seeds gave 28.
- **Cause.** The hold follows rates that are averaged over 2 s. In a burst's first 0.1 s they look like a trickle.
- **Fix.** While the last erasure is under 0.1 s old, a hold lasts at least those 2 s.
- **Test.** That one, unchanged.
- **Cost.** At over ten erasures a second, a rebuild may wait 2 s where it waited less.
