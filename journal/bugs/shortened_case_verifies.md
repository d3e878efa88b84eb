# A case's file verified with certificates taken out

**Found by** a tester (a model), with the script `shortened_case_verifies`.

**How it showed.** `efface verify` exited 0 for a case of three erasures with any one certificate removed.

**Cause.** Each certificate was signed, and the list was not.

**Fix.** The last page has a list: the reference, whether one tenant was chosen, the count, a hash of the ids, and the time. Two nodes
each derive it from their own ledger and sign it. A case that grew between pages does not fit its list, and the client and the console refuse it.

Earlier files must still verify, so a forger could have dropped the list and named the old format. Each certificate of a new case therefore
says, under its signature, that it came with a list. A file in the old format verifies with a line that says what it does not prove. So
does one whose signers `cluster.pub` has since shut out: that file vouches for earlier heads, and knows of no list.

**Not chosen.** Putting the lists into the log of completions. A download would then be a write, and wait for the bundle.

**Tests.** `test_one_file_proves_a_case_of_500_people` on real nodes, and `tests/proof/test_case_lists.py`.

**Cost.** The format `efface-case-2`, which earlier verifiers refuse. A program that joins pages itself must keep the last page's `lists`. Two nodes read the case's ids once.
