"""A relay on loopback in front of an S3 server. It delays and counts requests, and can stop answering.

    python benchmarks/slow_bucket.py PORT SERVER_PORT [GET_MS PUT_MS]

Delays are log-normal around these medians, and one request in a hundred takes 100 to 200 ms longer. A GET of
/_counts, /_away or /_back controls it.
"""

import asyncio
import json
import random
import re
import sys
from collections import Counter

import uvloop


async def read_message(reader: asyncio.StreamReader, has_body: bool = True) -> bytes:
    message = head = await reader.readuntil(b"\r\n\r\n")
    if has_body and (length := re.search(rb"(?i)content-length: *(\d+)", head)):
        message += await reader.readexactly(int(length[1]))
    elif has_body and re.search(rb"(?i)transfer-encoding: *chunked", head):
        while size := int(line := await reader.readline(), 16):
            message += line + await reader.readexactly(size + 2)
        message += line + await reader.readline()
    return message


class Relay:
    def __init__(self, server_port: int, get_ms: float = 15, put_ms: float = 30) -> None:
        self._server_port, self._get_s, self._put_s = server_port, get_ms / 1000, put_ms / 1000
        self._counts, self._is_here = Counter[str](), asyncio.Event()
        self._is_here.set()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server = None
        try:
            while request := await read_message(reader):
                method, path = (word.decode() for word in request.split(b" ", 2)[:2])
                if path.startswith("/_"):
                    writer.write(self._control(path))
                    continue
                self._counts["LIST" if "list-type" in path else "DELETE" if "?delete" in path else method] += 1
                if not self._is_here.is_set():
                    await self._is_here.wait()
                    return  # what was sent meanwhile is lost
                delay_s = (self._get_s if method in ("GET", "HEAD") else self._put_s) * random.lognormvariate(0, 0.3)
                delay_s += random.uniform(0.1, 0.2) if delay_s and random.random() < 0.01 else 0
                await asyncio.sleep(delay_s / 2)
                server = server or await asyncio.open_connection("127.0.0.1", self._server_port)
                server[1].write(request)
                answer = await read_message(server[0], method != "HEAD")
                await asyncio.sleep(delay_s / 2)
                writer.write(answer)
                if re.search(rb"(?i)connection: *close", answer.partition(b"\r\n\r\n")[0]):
                    return
        except (asyncio.IncompleteReadError, OSError, ValueError):
            pass
        finally:
            for each in filter(None, (writer, server and server[1])):
                each.close()

    def _control(self, path: str) -> bytes:
        if path != "/_counts":
            (self._is_here.clear if path == "/_away" else self._is_here.set)()
        text = json.dumps(self._counts).encode()
        return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(text), text)


async def main(port: int, *arguments: int) -> None:
    await (await asyncio.start_server(Relay(*arguments).serve, "127.0.0.1", port)).serve_forever()


if __name__ == "__main__":
    uvloop.run(main(*map(int, sys.argv[1:])))
