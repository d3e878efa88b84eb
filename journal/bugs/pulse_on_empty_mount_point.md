# A pulse could land on an empty mount point

- **Found by** a developer (a model), who ran the tests on crowded cores. `test_the_command_hides_whom_it_was_told_to_though_it_gets_no_preview`
  could not put the snapshots' folder back, since the node had made another in its place. The run did not keep what that held.
- **Cause.** Two things make one. A task that is under way when the place goes makes its folders again, which is harmless, since it
  looks for the pulse afterwards. But the pulse itself was written after two reads, of the marker and then of the last pulse. If the place
  went between them, there was no last pulse, so the write had no condition that could fail. That pulse then vouched for the mount point.
  From the code, an archive whose last snapshot was deleted just then could have been signed for as empty. No run has shown that.
- **Fix.** The last pulse is read first. A place that goes afterwards fails the marker's check, or the write's condition.
  Three tests now put a place back as a mount does, over whatever is there. `efface chaos` did so already.
- **Left.** Where the place itself has no pulse, as before an archive's first, the write still has no such condition.
- **Test.** `test_no_pulse_is_left_where_a_place_has_gone_between_its_reads_and_its_write`.
- **Cost.** One more read for each try while a place is away.
