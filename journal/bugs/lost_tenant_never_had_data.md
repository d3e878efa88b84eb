# `efface verify` said that a lost tenant never had data

**Found by** a tester (a model), with `02_lost_tenant_never_had_data.py`.

**How it showed.** Old folders were started with `--trust-disk`, and lacked a tenant. Its erasure's certificate rightly left `found`
open, but `verify` printed "the tenant never had data". The report page said the same.

**Cause.** Both took a certificate with no custodians for proof of that.

**Fix.** They say so only if `found` is false. The preview, the console and the refusal of an unknown tenant now say that it
"is not known to have held data".

**Tests.** The last two in `tests/proof/test_report.py`.

**Cost.** Those messages changed. The code `unknown_tenant` did not.
