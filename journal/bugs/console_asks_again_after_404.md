# A page that got 404 asked again for ever

**Found by** a tester (a model), in a browser.

**How it showed.** The page of an unknown erasure asked every two seconds.

**Cause.** `poll` took every failure for a passing one.

**Fix.** It ends at a node's 404. A proxy's is still retried.

**Test.** `test_a_page_that_gets_404_does_not_ask_again`.

**Cost.** Nothing.
