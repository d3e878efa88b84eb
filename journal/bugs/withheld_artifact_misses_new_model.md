# A summary kept no vector after a change of model

**Found by** the soak, in one schedule of 2,048, as replicas that differed once two of them had compacted.

**How it showed.** A joining replica got a summary before its records, and so withheld it. The tenant's model changed just then, and that
replica later became primary. It served the summary with no vector, never built it again, and reported the change as ended.

**Cause.** The pass that queues the jobs of a new model went over readable items only. An artifact whose sources arrive is shown in its
renewed form, but is not entered again, so its job never reached the catalog.

**Fix.** The pass takes withheld artifacts too.

**Test.** `test_an_artifact_that_is_withheld_through_a_change_of_model_gets_its_job`.
