"""A bucket's credentials: fixed keys, a file that somebody renews, or a role's, which end after about an hour.

Only a source that the environment names is tried, so no metadata service or default host is ever asked.
"""

import asyncio
import configparser
import contextlib
import math
import threading
import time
from collections.abc import Callable, Coroutine, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import cache, partial
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import aiohttp
import msgspec

from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.proxies import proxy_for

REREAD_S = 1.0  # a file is read again so often, and a service is asked no more often
RETRY_S = 10.0  # after a failure, while the last credentials still hold
FETCH_S = 10.0
KEY, SECRET, TOKEN = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"
FILE, WEB_IDENTITY, AGENT = (
    "AWS_SHARED_CREDENTIALS_FILE",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
)
SOURCES = KEY, FILE, WEB_IDENTITY, AGENT  # the first that is set wins


@dataclass(frozen=True, repr=False)
class Keys:
    access_key: str
    secret_key: str
    session_token: str = ""
    lasts_s: float = field(default=math.inf, compare=False)

    def __post_init__(self) -> None:
        """Given no key, the S3 library would look for a metadata service."""
        parts = self.access_key, self.secret_key, self.session_token
        if not (self.access_key and self.secret_key and all(one.isascii() and one.isprintable() for one in parts)):
            raise OSError("a key is missing or damaged")

    async def current(self) -> "Keys":
        return self

    async def after_refusal(self) -> "Keys":
        return self


class Renewed:
    """Renews them in the background at half their life, so that no call waits. Any loop and thread may use it."""

    def __init__(self, source: str, fetch: Callable[[], Coroutine[Any, Any, Keys]], is_remote: bool) -> None:
        self._source, self._fetch, self._is_remote = source, fetch, is_remote
        self._keys: Keys | None = None
        self._renew_at_s = self._ends_at_s = self._asked_s = -math.inf
        self._lock = threading.Lock()
        self._renewal: Future[Keys] | None = None

    async def current(self) -> Keys:
        """Raises OSError."""
        if (keys := self._keys) is None or _now_s() >= self._ends_at_s:
            return await asyncio.wrap_future(self._renew())
        if _now_s() >= self._renew_at_s:
            self._renew()
        return keys

    async def after_refusal(self) -> Keys:
        """The old ones may have been withdrawn early."""
        with contextlib.suppress(OSError):
            await asyncio.wrap_future(self._renew())
        return await self.current()

    def _renew(self) -> Future[Keys]:
        with self._lock:
            is_due = not self._is_remote or _now_s() >= self._asked_s + REREAD_S
            if self._renewal is None or (self._renewal.done() and is_due):
                self._renewal, self._asked_s = Future(), _now_s()
                self._renewal.set_running_or_notify_cancel()  # so that no waiter can cancel it for the others
                threading.Thread(target=self._run, args=(self._renewal,), daemon=True).start()
            return self._renewal

    def _run(self, renewal: Future[Keys]) -> None:
        try:
            keys = asyncio.run(self._fetch())
        except Exception as error:  # a parser's message may quote a key, so only our own and the system's are shown
            self._renew_at_s = _now_s() + (RETRY_S if self._is_remote else REREAD_S)
            is_plain = isinstance(error, OSError) and str(error)
            reason = error if is_plain else "no answer" if isinstance(error, TimeoutError) else "they cannot be read"
            renewal.set_exception(OSError(f"no credentials from {self._source}: {reason}"))
            return
        self._keys, self._ends_at_s = keys, self._asked_s + keys.lasts_s
        self._renew_at_s = self._asked_s + (keys.lasts_s / 2 if self._is_remote else REREAD_S)
        renewal.set_result(keys)


Credentials = Keys | Renewed


def missing_variables(environment: Mapping[str, str]) -> list[str]:
    needed = {KEY: [KEY, SECRET], WEB_IDENTITY: ["AWS_ROLE_ARN", "AWS_ENDPOINT_URL_STS"]}.get(_source(environment), [])
    return [name for name in needed if not environment.get(name)]


def credentials_in(environment: Mapping[str, str]) -> Credentials:
    """No variable may be missing. All stores of a process that have the same source share it."""
    if _source(environment) != KEY:
        return _renewed(frozenset(item for item in environment.items() if _is_relevant(item[0])))
    try:
        return Keys(environment[KEY], environment[SECRET], environment.get(TOKEN, ""))
    except OSError as error:
        raise ArchiveError(f"{KEY}, {SECRET} and {TOKEN} must be plain ASCII") from error


def _source(environment: Mapping[str, str]) -> str:
    return next((name for name in SOURCES if environment.get(name)), KEY)


def _is_relevant(name: str) -> bool:
    return name.startswith("AWS_") or name.lower().endswith("_proxy")


@cache
def _renewed(variables: frozenset[tuple[str, str]]) -> Renewed:
    source = _source(environment := dict(variables))
    fetch = {FILE: _from_file, WEB_IDENTITY: _from_web_identity, AGENT: _from_agent}[source]
    return Renewed(source, partial(fetch, environment), is_remote=source != FILE)


async def _from_file(environment: Mapping[str, str]) -> Keys:
    profiles, name = configparser.ConfigParser(interpolation=None), environment.get("AWS_PROFILE") or "default"
    profiles.read_string(Path(environment[FILE]).read_text())
    if name not in profiles:
        raise OSError(f"{environment[FILE]} has no profile [{name}]")
    key, secret, token = (profiles[name].get(one.lower(), "") for one in (KEY, SECRET, TOKEN))
    return Keys(key, secret, token)


async def _from_web_identity(environment: Mapping[str, str]) -> Keys:
    """The call needs no signature. Kubernetes renews the token in its file."""
    form = {
        "Action": "AssumeRoleWithWebIdentity",
        "Version": "2011-06-15",
        "RoleArn": environment["AWS_ROLE_ARN"],
        "RoleSessionName": environment.get("AWS_ROLE_SESSION_NAME") or "efface",
        "WebIdentityToken": Path(environment[WEB_IDENTITY]).read_text().strip(),
    }
    url = environment["AWS_ENDPOINT_URL_STS"]
    body, now = await _ask("POST", url, data=form, proxy=proxy_for(url, environment) or None)
    names = "AccessKeyId", "SecretAccessKey", "SessionToken", "Expiration"
    return _temporary([ElementTree.fromstring(body).findtext(f".//{{*}}{name}", "") for name in names], now)


async def _from_agent(environment: Mapping[str, str]) -> Keys:
    token = environment.get("AWS_CONTAINER_AUTHORIZATION_TOKEN", "")
    if path := environment.get("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"):
        token = Path(path).read_text().strip()
    body, now = await _ask("GET", environment[AGENT], headers={"Authorization": token} if token else {})
    answer = msgspec.json.decode(body)
    return _temporary([answer[name] for name in ("AccessKeyId", "SecretAccessKey", "Token", "Expiration")], now)


async def _ask(method: str, url: str, **options: Any) -> tuple[bytes, datetime]:
    """Also gives the service's time, since this machine's may be wrong."""
    timeout = aiohttp.ClientTimeout(FETCH_S)
    async with aiohttp.request(method, url, allow_redirects=False, timeout=timeout, **options) as response:
        if response.status != 200:
            raise OSError(f"it answers {response.status}")
        date = response.headers.get("Date")
        return await response.read(), parsedate_to_datetime(date) if date else datetime.now(UTC)


def _temporary(fields: list[str], now: datetime) -> Keys:
    key, secret, token, expiration = fields
    return Keys(key, secret, token, (datetime.fromisoformat(expiration) - now).total_seconds())


def _now_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
