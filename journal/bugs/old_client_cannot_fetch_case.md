# A client of 0.2.0 could not fetch a case

**Found by** a tester (a model), with the script `old_client_cannot_fetch_case`.

**How it showed.** It retried, and said that no node could answer.

**Cause.** The server always replied with `efface-case-2`, which that client does not read.

**Fix.** The request names the `format`, and the default is the first. The client and the console ask for the second. `efface verify` says that the first does not prove a case whole.

**Test.** `test_one_file_proves_a_case_of_500_people`.

**Cost.** A caller of the HTTP API must ask for the signed list.
