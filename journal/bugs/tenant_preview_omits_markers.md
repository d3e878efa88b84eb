# A tenant's preview counted no markers

- **Found by** a tester (a model), as a lead from random histories.
- **How it showed.** The preview said `deleted_records=0`, and the certificate counted the markers.
- **Cause.** The preview of a whole tenant took only the catalog's number of living records.
- **Fix.** It counts the markers that the shard owns.
- **Tests.** `tests/simulation/proof/test_forecast.py`.
- **Cost.** Such a preview walks the tenant's markers, in steps.
