# No snapshot could be taken through a proxy

**Found by** a tester (a model), with the script `proxy_stops_snapshots`.

**How it showed.** The nodes reached their bucket only through `HTTP_PROXY`. Writes worked, and every snapshot failed.

**Cause.** obstore used the proxy, and the calls that efface signs itself did not.

**Fix.** `bundle/stores/proxies.py` picks the proxy for both, by the library's rules. aiohttp's `trust_env` would have sent a bucket that
`NO_PROXY` names by its network to the proxy.

**Test.** `test_every_call_goes_through_the_proxy`.

**Cost.** None.
