"""Asks a bucket for its time, its settings and its old versions. obstore has no such calls, so they are signed here."""

import asyncio
import contextlib
import hashlib
import hmac
import io
import re
import ssl
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import cache
from typing import NamedTuple
from urllib.parse import quote
from xml.etree import ElementTree

import aiohttp
from yarl import URL

from efface.bundle.stores.credentials import Credentials, Keys
from efface.bundle.stores.objects import ArchiveError, Unfit

TIMEOUT_S = 30.0
SKEWED_S = 600.0  # S3 refuses a request whose time is 15 minutes off
REFUSALS = (400, 403)  # S3 gives the first for a session that has ended
FOREIGN = "something else answers in the bucket's place, such as a proxy with a page of its own"

_DOCUMENTS = {"versioning": "VersioningConfiguration", "versions": "ListVersionsResult"}
_CREDENTIALS = re.compile(r"(?<=://)[^/]*@")  # a proxy's refusal quotes its URL


class Answer(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes

    @property
    def tag(self) -> str:
        return self.headers.get("ETag", "")

    @property
    def is_marked(self) -> bool:
        """As a bucket's. An answer with no body has nothing else to show whose it is."""
        return "x-amz-request-id" in self.headers

    def document(self, kind: str) -> ElementTree.Element:
        """Raises OSError unless the body is S3's XML of this kind."""
        with contextlib.suppress(ElementTree.ParseError):
            if (root := ElementTree.fromstring(self.body)).tag.rpartition("}")[2] == kind:
                return root
        raise OSError(FOREIGN)


@cache
def _tls() -> ssl.SSLContext:
    context = ssl.create_default_context()
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # from Python 3.13, it refuses authorities that obstore takes
    return context


@dataclass
class Bucket:
    SERVICE = "s3"

    endpoint: str
    name: str
    region: str
    credentials: Credentials
    proxy: str = field(default="", repr=False)
    ahead_s: float = 0.0  # of this machine's clock, as of its last answer here

    @property
    def is_skewed(self) -> bool:
        return abs(self.ahead_s) > SKEWED_S

    def now(self) -> datetime:
        return datetime.fromtimestamp(time.time() + self.ahead_s, UTC)

    async def read_clock(self) -> None:
        await self.send("GET", "", {"versioning": ""})

    async def versioning(self) -> str:
        """`Enabled`, `Suspended`, or empty if it was never on."""
        answer = await self.request("GET", {"versioning": ""})
        return "" if answer is None else answer.findtext("{*}Status", "")

    async def setting(self, name: str) -> ElementTree.Element | None:
        """None if the bucket has none, or will not tell: the rights that earlier releases asked for do not cover it."""
        try:
            answer = await self.send("GET", "", {name: ""})
            if answer.status >= 500 and answer.status != 501:
                raise OSError(f"it answers {answer.status}")
            return ElementTree.fromstring(answer.body) if answer.status == 200 and answer.body else None
        except (OSError, ElementTree.ParseError) as error:
            raise ArchiveError(f"cannot read the setting `{name}` of s3://{self.name}: {error}") from error

    async def old_version(self, prefix: str) -> str | None:
        """The key of some object under the prefix of which an overwritten or deleted version is kept."""
        query = {"versions": "", "prefix": prefix}
        while (page := await self.request("GET", query)) is not None:
            for version in page.iterfind("{*}Version"):
                if version.findtext("{*}IsLatest") != "true":
                    return version.findtext("{*}Key", "")
            if page.findtext("{*}IsTruncated") != "true":
                break
            query["key-marker"] = page.findtext("{*}NextKeyMarker", "")
            query["version-id-marker"] = page.findtext("{*}NextVersionIdMarker", "")
        return None

    async def request(self, method: str, query: Mapping[str, str], body: bytes = b"") -> ElementTree.Element | None:
        """None for a write, or if the server does not have the call: one that has no versions says that."""
        problem = f"cannot learn whether s3://{self.name} keeps old versions"
        try:
            if (answer := await self.send(method, "", query, body)).status == 200:
                is_empty = method != "GET" or (not answer.body and answer.is_marked)
                return (
                    None if is_empty else answer.document(next(_DOCUMENTS[key] for key in query if key in _DOCUMENTS))
                )
        except OSError as error:
            raise ArchiveError(f"{problem}: {error}") from error
        if answer.status == 501:
            return None
        if answer.status == 403:
            raise Unfit(f"{problem}: it answers 403; allow s3:GetBucketVersioning and s3:ListBucketVersions")
        raise ArchiveError(f"{problem}: it answers {answer.status}")

    async def send(
        self,
        method: str,
        key: str,
        query: Mapping[str, str],
        body: bytes = b"",
        headers: Mapping[str, str] | None = None,
        timeout_s: float = TIMEOUT_S,
    ) -> Answer:
        """Signs by the bucket's clock, and once more if that or the keys prove out of date. Raises OSError."""
        text = "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(query.items()))
        url = URL(f"{self.endpoint.rstrip('/')}/{self.name}{key and '/' + quote(key)}?{text}", encoded=True)
        body_hash = (await asyncio.to_thread(hashlib.sha256, body) if body else hashlib.sha256()).hexdigest()
        for _ in range(2):
            assumed_s, keys = self.ahead_s, await self.credentials.current()
            signed = self._signed(keys, method, url, body_hash)
            try:
                connector = aiohttp.TCPConnector(ssl=_tls() if url.scheme == "https" else True, force_close=True)
                async with (
                    connector,
                    aiohttp.request(
                        method,
                        url,
                        data=io.BytesIO(body) if body else None,
                        headers={"accept-encoding": "identity", **(headers or {}), **signed},
                        allow_redirects=False,
                        proxy=self.proxy or None,
                        connector=connector,
                        timeout=aiohttp.ClientTimeout(timeout_s),
                    ) as response,
                ):
                    with contextlib.suppress(ValueError):
                        self.ahead_s = parsedate_to_datetime(response.headers.get("Date", "")).timestamp() - time.time()
                    answer = Answer(response.status, response.headers, await response.read())
            except (aiohttp.ClientError, TimeoutError) as error:
                raise OSError(_CREDENTIALS.sub("", str(error)) or "it does not answer") from error
            if answer.status not in REFUSALS or (
                abs(self.ahead_s - assumed_s) < SKEWED_S and await self.credentials.after_refusal() == keys
            ):
                break
        return answer

    def _signed(self, keys: Keys, method: str, url: URL, body_hash: str) -> dict[str, str]:
        """The headers of AWS Signature Version 4."""
        now = self.now().strftime("%Y%m%dT%H%M%SZ")
        headers = {"host": url.host_port_subcomponent or "", "x-amz-content-sha256": body_hash, "x-amz-date": now}
        if keys.session_token:
            headers["x-amz-security-token"] = keys.session_token
        names, scope = ";".join(headers), [now[:8], self.region, self.SERVICE, "aws4_request"]
        lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join([method, url.raw_path, url.raw_query_string, *lines, "", names, body_hash])
        claim = "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])
        signature = f"AWS4{keys.secret_key}".encode()
        for part in (*scope, claim):
            signature = hmac.digest(signature, part.encode(), "sha256")
        fields = f"Credential={keys.access_key}/{'/'.join(scope)}, SignedHeaders={names}, Signature={signature.hex()}"
        return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}
