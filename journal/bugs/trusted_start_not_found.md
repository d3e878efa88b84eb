# After `--trust-disk`, or a loss under an earlier release, a person was certified as not found

**Found by** a reader of the code (a model) and a tester (a model), with `01_trust_disk_young_tenant.py`. All three cases were
then shown on real nodes, the last with release 1d888f0.

**How it showed.** A person's only record was lost, and her erasure said `found: false` with exact counts.

| The loss | Cause |
| --- | --- |
| Old folders were started with `--trust-disk`, and her tenant was younger than they and the bundle | The start marked only the tenants that its log had |
| Such a start was stopped before it had a majority, and the next was without the option | The disk's stamp had leapt, so it passed for current. That it was trusted was only in memory, and the log never heard |
| A shard was given up before the upgrade | Only entries of format 3 marked tenants |

**Fix.** A trusted start marks all tenants, also those yet to come. So does the first entry of format 3, if the state knows of any
loss. A node notes on its disk that it was trusted, until the log has that. The note lets it take nothing from the bundle.

**Tests.** `test_a_person_whose_tenant_old_folders_lack_is_not_reported_as_unknown`,
`test_old_folders_that_an_interrupted_start_trusted_report_nobody_as_unknown`,
`test_the_operators_word_is_remembered_until_the_log_has_heard_of_it` and
`test_a_person_whose_record_an_earlier_release_gave_up_is_not_reported_as_unknown`.

**Cost.** Such a cluster never again says `found: false`. Release 1d888f0 logged a start with a bare majority as it did a trusted one,
so that counts too. The notes have one more field.

**Read, and not run.** `cluster recover` loses no tenant that has records: the first write waits until the bundle or a majority of all
nodes has the tenant. A [bare majority with an unnoticed old disk](bare_majority_with_old_disk.md) can lose one.

**Left.** Releases before 1d888f0 logged no trusted start, and no earlier release logged a merge of damaged replicas. Until every node is
upgraded, certificates are made as the earlier release makes them.
