"""Asks a bucket whether it keeps old versions of objects. obstore has neither call, so these two are signed here."""

import hashlib
import hmac
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from urllib.parse import quote
from xml.etree import ElementTree

import aiohttp
from yarl import URL

from efface.bundle.stores.objects import ArchiveError

TIMEOUT_S = 30.0


@dataclass(frozen=True)
class Bucket:
    endpoint: str
    name: str
    region: str
    access_key: str = field(repr=False)
    secret_key: str = field(repr=False)
    session_token: str = field(repr=False)

    async def versioning(self) -> str:
        """`Enabled`, `Suspended`, or empty if it was never on."""
        answer = await self.request("GET", {"versioning": ""})
        return "" if answer is None else answer.findtext("{*}Status", "")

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
        """None if the answer is empty, or the server does not have the call: one that has no versions says that."""
        text = "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(query.items()))
        url = URL(f"{self.endpoint.rstrip('/')}/{self.name}?{text}", encoded=True)
        problem = f"cannot learn whether s3://{self.name} keeps old versions"
        try:
            async with aiohttp.request(
                method,
                url,
                data=body or None,
                headers=self._signed(method, url, body),
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(TIMEOUT_S),
            ) as response:
                if response.status == 200:
                    answer = await response.read()
                    return ElementTree.fromstring(answer) if answer else None
        except (aiohttp.ClientError, TimeoutError, ElementTree.ParseError) as error:
            raise ArchiveError(f"{problem}: {error or 'it does not answer'}") from error
        if response.status == 501:
            return None
        needs = "; allow s3:GetBucketVersioning and s3:ListBucketVersions" if response.status == 403 else ""
        raise ArchiveError(f"{problem}: it answers {response.status}{needs}")

    def _signed(self, method: str, url: URL, body: bytes) -> dict[str, str]:
        """The headers of AWS Signature Version 4."""
        now, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": url.host_port_subcomponent or "", "x-amz-content-sha256": body_hash, "x-amz-date": now}
        if self.session_token:
            headers["x-amz-security-token"] = self.session_token
        names, scope = ";".join(headers), [now[:8], self.region, "s3", "aws4_request"]
        lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join([method, url.raw_path, url.raw_query_string, *lines, "", names, body_hash])
        claim = "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])
        signature = f"AWS4{self.secret_key}".encode()
        for part in (*scope, claim):
            signature = hmac.digest(signature, part.encode(), "sha256")
        fields = f"Credential={self.access_key}/{'/'.join(scope)}, SignedHeaders={names}, Signature={signature.hex()}"
        return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}
