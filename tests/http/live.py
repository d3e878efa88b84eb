"""Plain HTTP calls to a running cluster, for requests that the typed client would not let through."""

import http.client
import json
import time
from contextlib import closing
from urllib.parse import urlsplit

PATIENCE_S = 120


class Caller:
    def __init__(self, cluster, token=None):
        self.address, self.token = urlsplit(cluster.urls[0]).netloc, token or cluster.token

    def ask(self, method, path, body=None):
        """The status and body of the first definite answer."""
        body = body if isinstance(body, bytes | None) else json.dumps(body).encode()
        deadline = time.monotonic() + PATIENCE_S
        while True:
            with closing(http.client.HTTPConnection(self.address, timeout=PATIENCE_S)) as connection:
                connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
                response = connection.getresponse()
                status, reply = response.status, response.read()
            if status not in (429, 503) or time.monotonic() > deadline:
                return status, reply
            time.sleep(0.2)

    def ok(self, method, path, body=None):
        status, reply = self.ask(method, path, body)
        assert status == 200 and b'"status":"unordered"' not in reply, reply
        return json.loads(reply)

    def wait_complete(self, erasure):
        deadline = time.monotonic() + PATIENCE_S
        while (status := self.ok("GET", f"/v1/erasures/{erasure}"))["state"] != "complete":
            assert time.monotonic() < deadline, status
            time.sleep(0.1)
