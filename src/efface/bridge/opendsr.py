"""A processor by OpenDSR 2.0, with the routes and headers of its earlier name, OpenGDPR."""

import re
import time
from base64 import b64encode
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Literal, get_args
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa

from efface.api import limits
from efface.api.requests import RequestType
from efface.base.config.settings import ConfigError
from efface.base.errors import Refused
from efface.bridge.cases import UUID, Callback, Case
from efface.bridge.relay import Relay
from efface.bridge.serving import body_of, checked_url, send_data

API_VERSION = "2.0"
EXPECTED_S = 24 * 3600
_QUERY = re.compile(r"[A-Za-z0-9._~%&=+:/,;@-]{0,2048}")
_Type = Literal["erasure", "access", "portability"]


class _Identity(msgspec.Struct):
    identity_type: str
    identity_value: str
    identity_format: str


class _Request(msgspec.Struct):
    """`regulation` changes nothing here, and the specification's own example leaves it out."""

    subject_request_id: Annotated[str, msgspec.Meta(pattern=rf"\A{UUID}\Z")]
    subject_request_type: _Type
    submitted_time: Annotated[datetime, msgspec.Meta(tz=True)]
    subject_identities: Annotated[list[_Identity], msgspec.Meta(min_length=1, max_length=limits.REQUEST_SUBJECTS)]
    status_callback_urls: Annotated[list[str], msgspec.Meta(max_length=8)] = []


class Signer:
    def __init__(self, certificate: Path, key: Path) -> None:
        try:
            chain = x509.load_pem_x509_certificates(certificate.read_bytes())
            private = serialization.load_pem_private_key(key.read_bytes(), None)
        except (ValueError, TypeError) as error:
            raise ConfigError(f"{certificate} and {key} must be a certificate and an unlocked key, in PEM") from error
        if not isinstance(private, rsa.RSAPrivateKey | ec.EllipticCurvePrivateKey):
            raise ConfigError(f"{key} must be a key for RSA or ECDSA, as OpenDSR asks")
        if private.public_key() != chain[0].public_key():
            raise ConfigError(f"{key} is not the key of {certificate}")
        self._key = private
        # Written anew, since the file may hold the key too.
        self.certificate = b"".join(each.public_bytes(serialization.Encoding.PEM) for each in chain)

    def sign(self, body: bytes) -> str:
        if isinstance(self._key, rsa.RSAPrivateKey):
            return b64encode(self._key.sign(body, padding.PKCS1v15(), hashes.SHA256())).decode()
        return b64encode(self._key.sign(body, ec.ECDSA(hashes.SHA256()))).decode()


class OpenDsr:
    public_paths: tuple[str, ...] = ("/v1/discovery", "/v2/discovery", "/v2/certificate.pem")

    def __init__(self, relay: Relay, url: str, controller_id: str, allowed: list[str], signer: Signer) -> None:
        self._relay, self._controller_id, self._signer = relay, controller_id, signer
        self._url, self._allowed = checked_url(url).rstrip("/"), set(map(checked_url, allowed))
        # A customer's id may be another person's in another tenant.
        self._identities = ["email", "controller_customer_id"] if len(set(relay.tenants)) == 1 else ["email"]

    def routes(self) -> list[web.RouteDef]:
        routes = [web.get("/v2/certificate.pem", self._certificate), web.get("/v2/results/{id}", self._results)]
        for version, noun in ("v2", "requests"), ("v1", "opengdpr_requests"):
            routes += [
                web.get(f"/{version}/discovery", self._discovery),
                web.post(f"/{version}/{noun}", self._create),
                web.get(f"/{version}/{noun}/{{id}}", self._status),
                web.delete(f"/{version}/{noun}/{{id}}", self._cancel),
            ]
        return routes

    def allows(self, url: str) -> bool:
        address, _, query = url.partition("?")
        return address in self._allowed and bool(_QUERY.fullmatch(query))

    def message(self, case: Case, callback: Callback) -> tuple[dict[str, str], bytes]:
        return self._signed(self._status_of(case) | {"status_callback_url": callback.url})

    def refusal(self, refused: Refused) -> web.Response:
        status = refused.status if refused.status in (401, 404, 503) else 400
        detail = {"domain": "efface", "reason": refused.code, "message": refused.message}
        return self._reply(status, {"error": {"code": status, "message": refused.message, "errors": [detail]}})

    async def _discovery(self, _request: web.Request) -> web.Response:
        body: dict[str, object] = {
            "api_version": API_VERSION,
            "supported_identities": [{"identity_type": each, "identity_format": "raw"} for each in self._identities],
            "supported_subject_request_types": get_args(_Type),
            "processor_certificate": f"{self._url}/v2/certificate.pem",
        }
        return self._reply(200, body)

    async def _certificate(self, _request: web.Request) -> web.Response:
        return web.Response(body=self._signer.certificate, content_type="application/x-pem-file")

    async def _create(self, request: web.Request) -> web.Response:
        body = await body_of(request, _Request)
        for at, each in enumerate(body.subject_identities):
            if each.identity_type not in self._identities or each.identity_format != "raw":
                problem = f"`subject_identities[{at}]` must be a raw {' or '.join(self._identities)}"
                raise Refused(400, "unsupported_identity", problem)
        for at, url in enumerate(body.status_callback_urls):
            if not self.allows(url):
                raise Refused(400, "bad_callback", f"the operator has not allowed `status_callback_urls[{at}]`")
        kind: RequestType = "erasure" if body.subject_request_type == "erasure" else "access"
        callbacks = [Callback(url) for url in dict.fromkeys(body.status_callback_urls)]
        new = Case(body.subject_request_id, body.subject_request_id, kind, time.time(), callbacks)
        case = await self._relay.submit(new, [each.identity_value for each in body.subject_identities])
        encoded = b64encode(await request.read()).decode()
        return self._receipt(201, self._about(case) | {"encoded_request": encoded}, case.received_s)

    async def _status(self, request: web.Request) -> web.Response:
        return self._reply(200, self._status_of(self._find(request)))

    async def _cancel(self, request: web.Request) -> web.Response:
        return self._receipt(202, self._about(await self._relay.cancel(self._find(request).id)), time.time())

    async def _results(self, request: web.Request) -> web.StreamResponse:
        case = self._find(request)
        if (case.type, case.status) != ("access", "completed"):
            raise Refused(404, "no_results", "only a completed request for access or portability has results")
        return await send_data(request, self._relay, case)

    def _find(self, request: web.Request) -> Case:
        given = request.match_info["id"]
        return self._relay.find(given if re.fullmatch(UUID, given) else "")

    def _about(self, case: Case) -> dict[str, object]:
        return {
            "api_version": API_VERSION,
            "controller_id": self._controller_id,
            "subject_request_id": case.tool_id,
            "expected_completion_time": _time(case.received_s + EXPECTED_S),
        }

    def _status_of(self, case: Case) -> dict[str, object]:
        body = self._about(case) | {"request_status": case.status}
        if case.status == "completed" and case.type == "access":
            body["results_url"] = f"{self._url}/v2/results/{case.tool_id}"
        elif case.status == "completed":
            body["results_count"] = case.records
        return body

    def _receipt(self, status: int, body: dict[str, object], received_s: float) -> web.Response:
        """A signature cannot cover itself, so `processor_signature` is over the body without that last member."""
        body["received_time"] = _time(received_s)
        return self._reply(status, body | {"processor_signature": self._signer.sign(msgspec.json.encode(body))})

    def _reply(self, status: int, body: dict[str, object]) -> web.Response:
        headers, encoded = self._signed(body)
        headers["Cache-Control"] = "no-store"
        return web.Response(status=status, body=encoded, headers=headers, content_type="application/json")

    def _signed(self, body: dict[str, object]) -> tuple[dict[str, str], bytes]:
        encoded = msgspec.json.encode(body)
        values = {"Processor-Domain": urlsplit(self._url).hostname or "", "Signature": self._signer.sign(encoded)}
        return {f"X-{name}-{key}": value for name in ("OpenDSR", "OpenGDPR") for key, value in values.items()}, encoded


def _time(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
