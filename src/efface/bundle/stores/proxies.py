"""Which proxy leads to a bucket. These are the rules of obstore's HTTP client, so that all calls take one way.

The standard library's differ: they know neither `ALL_PROXY` nor a network such as `10.0.0.0/8`.
"""

import contextlib
import ipaddress
from collections.abc import Mapping
from urllib.parse import urlsplit


def proxy_for(endpoint: str, environment: Mapping[str, str]) -> str:
    """Empty for none."""

    def setting(name: str) -> str:
        return environment.get(name.upper(), environment.get(name, ""))

    url = urlsplit(endpoint)
    proxy = setting(f"{url.scheme}_proxy") or setting("all_proxy")
    if not proxy or any(_covers(each.strip().lower(), url.hostname or "") for each in setting("no_proxy").split(",")):
        return ""
    return proxy if "://" in proxy else f"http://{proxy}"


def _covers(exception: str, host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(exception, strict=False)
    return exception == "*" or bool(exception and f".{host}".endswith(f".{exception.removeprefix('.')}"))
