"""Client CPU for one search-sized HTTP call, by HTTP library. Needs `pip install httpx urllib3`.

A canned server in another process answers every request with 2 KB, so only the client's own work is counted.
"""

import asyncio
import http.client
import multiprocessing
import socket
import time

import aiohttp
import httptools
import httpx
import urllib3

BODY = b"x" * 400
REPLY = b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: 2000\r\n\r\n" + b"y" * 2000
HEADERS = {"authorization": "Bearer secret", "content-type": "application/json"}
PATH = "/v1/tenants/acme/search"
CALLS = 3000


def serve(listener):
    while True:
        connection, _ = listener.accept()
        while data := connection.recv(65536):
            if data.endswith(BODY):
                connection.sendall(REPLY)


def report(name, started):
    print(f"{name:24} {(time.process_time() - started) / CALLS * 1e6:6.0f} us")


def measure(name, call):
    started = time.process_time()
    for _ in range(CALLS):
        call()
    report(name, started)


async def measure_async(port):
    url = f"http://127.0.0.1:{port}{PATH}"
    async with aiohttp.ClientSession(headers=HEADERS) as session:
        started = time.process_time()
        for _ in range(CALLS):
            async with session.post(url, data=BODY) as response:
                await response.read()
        report("aiohttp", started)
    async with httpx.AsyncClient(headers=HEADERS, trust_env=False) as client:
        started = time.process_time()
        for _ in range(CALLS):
            await client.post(url, content=BODY)
        report("httpx, async", started)


class Reply:
    done = False

    def on_message_complete(self):
        self.done = True


def main():
    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    multiprocessing.Process(target=serve, args=(listener,), daemon=True).start()
    with httpx.Client(headers=HEADERS, trust_env=False) as client:
        measure("httpx", lambda: client.post(f"http://127.0.0.1:{port}{PATH}", content=BODY))
    with urllib3.HTTPConnectionPool("127.0.0.1", port, headers=HEADERS) as pool:
        measure("urllib3", lambda: pool.urlopen("POST", PATH, BODY))
    connection = http.client.HTTPConnection("127.0.0.1", port)
    measure("http.client", lambda: (connection.request("POST", PATH, BODY, HEADERS), connection.getresponse().read()))
    connection.close()
    with socket.create_connection(("127.0.0.1", port)) as stream:

        def call():
            reply = Reply()
            parser = httptools.HttpResponseParser(reply)
            stream.sendall(b"POST %b HTTP/1.1\r\ncontent-length: %d\r\n\r\n%b" % (PATH.encode(), len(BODY), BODY))
            while not reply.done:
                parser.feed_data(stream.recv(65536))

        measure("socket and httptools", call)
    asyncio.run(measure_async(port))


if __name__ == "__main__":
    main()
