# A broken worker beside a sound one had good inputs set aside

- **Found by** a developer (a model), in the simulation.
- **How it showed.** A job and its probe took turns, and so did two workers that polled. The broken one got the job every
  time, and the sound one every probe.
- **Cause.** Any worker's success made a failure count.
- **Fix.** A failure counts only if that same worker had just succeeded. Workers are told apart by token and by the lease
  call's new `worker`, which `Worker` sends. It is the success before the lease, since a worker that an input kills comes
  back under another name. For workers that share a token and send no name, the second and third strike take two and three
  successes in a row, which breaks any fixed order of turns and leaves only a chance.
- **Test.** `test_a_broken_worker_beside_a_sound_one_sets_nothing_aside`,
  `test_a_bad_input_is_set_aside_though_a_broken_worker_runs_and_the_sound_one_dies_of_it`
- **Cost.** A few more probes before a verdict. This rule alone brought two bugs: `outage_sets_job_aside.md` and
  `short_lived_workers.md`.

## Retrials

A nameless broken worker that wins one job every time, and fails no other, still gets it set aside, since a bad input leaves the same
evidence. A tester (a model) proposed that such a verdict need not last.

- **Fix.** Unless a strike came from a named worker that had itself succeeded, the primary queues that input again after ten minutes, and
  then after pauses that double (`shard/jobs/retrials.py`). One failure sets it aside again. To demand three fair ones might never end
  in a quiet tenant, and builds wait for a queued input. For the same reason a retrial waits until a worker asks for the recipe.
- **Test.** `tests/simulation/jobs/test_retrials.py`.
- **Cost.** A bad input fails seven more times in its first day. Each retrial rebuilds what descends from it, as `efface jobs retry` does.
- **After a new term or a move.** Verdicts are in the primary's memory, and at first were forgotten then. Now a primary doubts every input that it
  finds set aside, and offers it after ten minutes. So a bad input fails at least once more for each new primary. Storing the doubt would spare that,
  but would add a field to records and artifacts, and would not help what earlier releases have set aside.
