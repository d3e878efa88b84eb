import http.client
import json
import re
import subprocess
import sys
import threading
import time
import uuid
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

from click.testing import CliRunner
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from efface.bridge.fides import CALLBACK_PATH
from efface.cli.main import main
from efface.client import Chunk, Record

SECRET = "s" * 32


def until(holds):
    deadline = time.monotonic() + 120
    while not (found := holds()):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return found


def person(client, subject="user-one"):
    """A customer with one ticket, whom a tool knows only by her alias."""
    tenant, address = uuid.uuid4().hex, f"{uuid.uuid4().hex}@example.org"
    client.put_records(tenant, [Record("T-1", [subject], [Chunk("my parcel is late")])])
    client.put_aliases(tenant, subject, [address], revision=1)
    return tenant, address


def write_certificate(path, key):
    """For localhost, with its key in the same file."""
    name, now = x509.Name.from_rfc4514_string("CN=localhost"), datetime.now(UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
    certificate = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), False)
    pem = serialization.Encoding.PEM
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(certificate.sign(key, hashes.SHA256()).public_bytes(pem) + private)


class Receiver(ThreadingHTTPServer):
    """`answer` gives the status for each callback."""

    def __init__(self):
        self.calls, self.answer = [], lambda: 200
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def handle_error(self, *_):
        """A killed bridge breaks its connection."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        raw = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.calls.append(SimpleNamespace(path=self.path, headers=self.headers, raw=raw, body=json.loads(raw)))
        self.send_response(self.server.answer())
        self.send_header("Location", "/elsewhere")
        self.end_headers()

    def log_message(self, *_):
        """It would get into the output of a command that runs meanwhile."""


class Bridge:
    def __init__(self, folder, config, receiver_url):
        self.folder, self.state, self.log, self.process = folder, folder / "state", folder / "log", None
        self.config, self.receiver_url, self.pem = config, receiver_url, folder / "localhost.pem"
        (folder / "secret").write_text(SECRET + "\n")
        write_certificate(self.pem, ec.generate_private_key(ec.SECP256R1()))

    def arguments(self, tool):
        common = ["--state", self.state, "--secret-file", self.folder / "secret", "--port", 0, "--config", self.config]
        its = {
            "fides": ["--fides-url", self.receiver_url],
            "opendsr": [
                *("--url", "https://localhost", "--controller-id", "shop"),
                *("--allow-callback", f"{self.receiver_url}/dsr"),
                *("--signing-cert", self.pem, "--signing-key", self.pem),
            ],
        }
        return ["bridge", tool, *map(str, common + its[tool])]

    def start(self, tool, *more, program=("-m", "efface"), tls=None):
        self.kill()
        self.tls = tls
        with self.log.open("a") as log:
            begin = log.tell()
            self.process = subprocess.Popen([sys.executable, *program, *self.arguments(tool), *more], stderr=log)

        def port():
            assert self.process.poll() is None or "listening" in self.log.read_text()[begin:], self.log.read_text()
            return re.search(r"port (\d+)\n", self.log.read_text()[begin:])

        self.port = int(until(port)[1])

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def call(self, method, path, body=None, headers=None):
        if self.tls:
            connection = http.client.HTTPSConnection("localhost", self.port, context=self.tls)
        else:
            connection = http.client.HTTPConnection("127.0.0.1", self.port)
        sent = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, sent, {"Authorization": f"Bearer {SECRET}"} | (headers or {}))
            raw = (reply := connection.getresponse()).read()
        finally:
            connection.close()
        parsed = json.loads(raw) if "json" in reply.headers["Content-Type"] else None
        return SimpleNamespace(status=reply.status, headers=reply.headers, raw=raw, body=parsed, sent=sent)

    def fides(self, kind, request_id, address, token="token"):
        body = {"privacy_request_id": request_id, "email": address, "phone_number": None}
        return self.call("POST", f"/{kind}", body, {"reply-to": CALLBACK_PATH, "reply-to-token": token})

    def opendsr(self, kind, request_id, address, **changes):
        body = {
            "regulation": "gdpr",
            "subject_request_id": request_id,
            "subject_request_type": kind,
            "submitted_time": "2027-01-02T15:00:00Z",
            "subject_identities": [{"identity_type": "email", "identity_value": address, "identity_format": "raw"}],
            "status_callback_urls": [f"{self.receiver_url}/dsr?n=1"],
        }
        return self.call("POST", "/v2/requests", body | changes)

    def command(self, *arguments, code=0):
        result = CliRunner().invoke(main, ["bridge", *arguments, "--state", str(self.state)], catch_exceptions=False)
        assert result.exit_code == code, result.output
        return result.output

    def unfinished(self):
        return {each["id"]: each["problem"] for each in json.loads(self.command("list", "--json"))}

    def kept(self):
        """All that it has written. Only for a bridge that is idle or dead."""
        return b"".join(path.read_bytes() for path in [self.log, *self.state.iterdir()])
