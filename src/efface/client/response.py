"""A node's reply, parsed by httptools."""

import httptools

_AS_A_NODE_SENDS = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nCache-Control: no-store\r\nContent-Length: "


class Response:
    """Grows as bytes are fed in. The `on_` methods are the parser's callbacks."""

    __slots__ = ("_parser", "_parts", "complete", "is_direct", "keep_alive", "status")

    def __init__(self, status: int = 0, body: bytes = b"") -> None:
        """One from a stream is given whole."""
        self.status, self._parts, self.complete = status, [body] if body else [], bool(status)
        self.keep_alive = self.is_direct = False  # the second: no proxy has touched its head
        if not status:
            self._parser = httptools.HttpResponseParser(self)

    def feed(self, data: bytes) -> None:
        if data.startswith(_AS_A_NODE_SENDS):
            self.is_direct = data[len(_AS_A_NODE_SENDS) : data.find(b"\r\n\r\n")].isdigit()
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserCallbackError as error:  # only a signal handler raises in there
            raise error.__context__ or error from None
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise OSError("the reply is not HTTP") from error
        if self.complete:
            del self._parser  # it points back here, and the cycle would keep the body until the next collection

    def on_body(self, part: bytes) -> None:
        self._parts.append(part)

    def on_message_complete(self) -> None:
        self.status = self._parser.get_status_code()
        self.keep_alive = self._parser.should_keep_alive()
        self.complete = True

    @property
    def body(self) -> bytes:
        return b"".join(self._parts)
