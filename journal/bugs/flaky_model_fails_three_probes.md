# A flaky model got sound tickets set aside by way of the probes

- **Found by** a tester (a model), with the script `flaky_model_fails_three_probes`.
- **How it showed.** A model failed every second call, and 1 to 3 of 260 sound tickets were set aside for good.
- **Cause.** A probe tends to follow a success, so it fell on the failing turn. After three, the worker was taken for one
  whose recipe cannot do probes, and a single success then made its next failure count.
- **Options.** Without that exception, a quiet tenant with such a recipe never sets a bad input aside. Any rule about the
  order of one job's tries has some order of good and bad turns that meets it.
- **Fix.** Use what the other jobs show. When a job is done that a worker had failed just after a success, that worker is
  in doubt for eight more successes, and gives no strike meanwhile. This also covers a broken and a sound worker with one
  token and no name, which look like one flaky worker.
- **Test.** `test_a_flaky_worker_whose_probes_fall_on_its_bad_turns_gets_no_input_set_aside`
- **Cost.** A worker that fails more than about one job in eight at random never gets a bad input set aside. That input is
  tried once a minute, and builds over it wait.
