# New text was set aside for the failures of the old

- **Found by** a tester (a model), with the script `new_text_set_aside`.
- **How it showed.** Text was replaced between its last failure and the verdict, and was set aside without being offered.
  Builds had the same fault.
- **Cause.** Strikes belonged to the job, and nothing cleared them.
- **Fix.** Strikes belong to a hash of the inputs that were handed out. The verdict reads the inputs again, and falls only if
  they are the same.
- **Test.** `test_failures_of_old_text_are_not_held_against_new_text`
- **Cost.** A bad input whose build's other parents change after every second failure is never set aside. It is still leased
  alone.
