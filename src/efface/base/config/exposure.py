"""Which of a cluster's traffic crosses a network as plain text."""

from collections.abc import Iterable
from urllib.parse import urlsplit

from efface.base.config.settings import Member, Settings


def unencrypted(settings: Settings, members: Iterable[Member]) -> list[str]:
    """In words for the operator. The members of etcd that nodes run themselves always use TLS."""
    found = []
    if not settings.tls and not all(member.is_loopback for member in members):
        found.append("traffic between machines is not encrypted (tls=false): it carries content, tokens and key shares")
    plain = [
        url
        for url in settings.etcd_endpoints
        if url.startswith("http://") and not Member("", urlsplit(url).hostname or "", 0).is_loopback
    ]
    if plain:
        found.append(
            f"traffic to etcd is not encrypted ({', '.join(plain)}): whoever can reach it can read and stop the log"
        )
    return found
