# `GET .../records/a#` gave the record `a`

**Found by.** A tester (a model), as a lead.

**How it showed.** A caller that did not encode the id `a#` got another record.

**Cause.** The URL parser reports an empty fragment as none.

**Fix.** The router looks for the `#` itself.

**Test.** `tests/http/test_requests.py`.

**Cost.** None.
