# A bridge to privacy tools

**Problem.** Fides and OpenDSR controllers expect callbacks, and nodes call nobody. A trial's own bridge reported success for an address that
matched nothing. A bridge must survive kills, keep no list of erased people, and give no false success.

| Question | Options | Choice |
| --- | --- | --- |
| When is a request filed? | Queue it on disk and reply at once, or file it before the reply. | Before the reply. A queue would hold identities that no erasure reaches. The price is a 503 while the cluster is away. |
| Nobody matches | Log the request, or look first with a dry run. | Look first. A logged request never matches again, and Fides retries under the same id, so new aliases would never help. |
| How does `unmatched` end? | Success with a count of 0, never, or on an officer's word. | The officer's word. Fides tells her that she is erased whatever the count. But many people are rightly absent, so "never" is no answer. The price is one command for each of them. |
| A UUID holds her number by chance, as about one in some thousands does for four digits | Always spell its digits as letters, or only once the cluster has refused it. | Only then, so that other requests are found by the tool's own id. A repeat looks under both. An id that is no random UUID stays refused, since it may really name her. |
| Access for Fides | A callback, or the call's own reply. | The reply. Under a policy that only erases, Fides sends a callback connector's read as a plain call, and awaits no callback. A callback also has no way to say "failed". |
| `shared` items | Send them, wait for a review, or withhold and count them. | Withhold. Fides reads before each erasure, so a review would hold up erasures. Data is read live, so a review would not cover later items either. |
| `held` in OpenDSR | `pending` or `in_progress`. | `in_progress`. A pending request may be cancelled, and a deferred erasure cannot. |

**From Fides' source (2.86.2).** `reply-to` is only a path, so the host is the operator's to give. A callback gets 400 before the task waits and
after it has ended, so 400 is retried. A kill just after a delivered callback therefore ends as `undelivered`, though Fides has finished. An
erasure is sent once for each row that was read, so the connector has a second collection with no read. Values go into the body's template
unescaped, so repeated and unknown keys are refused. Outside development mode it looks up `host:port` as a name, so only the default port works.

**From OpenDSR 2.0.** It has no status for failure, and asks 201 for every well-formed request, so `unmatched` stays `pending`. Its
`processor_signature` lies inside the body that it signs, and its examples omit it. Ours signs the body without that last member.

**The run with Fides.** Fides 2.86.2 ran on loopback in development mode, with PostgreSQL, Valkey and eager tasks, and called the bridge over TLS.
Access by address and by phone number put her ticket in the package. Two erasures completed, one with the bridge killed while the callback
was pending. An unmatched request failed, and completed with 0 rows after a confirmation and a retry. The first guess, to `PATCH` the connector's
configuration, was refused: it must be registered as a template. That run is not in the test suite, whose tools are mocks.

**Cost.** Access to 20,001 records, 12 MB, took the bridge 0.32 s of CPU and 0.9 MB more memory, since it passes on one page at a time.
