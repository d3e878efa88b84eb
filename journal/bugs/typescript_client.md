# A TypeScript client made from `/openapi.json` did not compile

**Found by.** A tester (a model), by hand, with openapi-typescript 7.13.

**How it showed.** A write, a search and an erasure gave type errors. Optional fields were required, and `meta` and a
certificate could have no keys.

**Cause.** The generator takes a field with a `default` for one that is always there, and an object with no named fields for
an empty one.

**Fix.** A request's fields give their defaults in their descriptions. Open objects say `additionalProperties`. The same
three calls now pass `tsc --strict`.

**Test.** `test_a_generated_client_may_leave_out_optional_fields_and_fill_open_objects` in `tests/http/test_openapi.py`.

**Cost.** None.
