"""A node's reply, parsed by httptools."""

import httptools


class Response:
    """Grows as bytes are fed in. The `on_` methods are the parser's callbacks."""

    __slots__ = ("_parser", "_parts", "complete", "keep_alive", "status")

    def __init__(self) -> None:
        self._parts: list[bytes] = []
        self.complete = self.keep_alive = False
        self.status = 0
        self._parser = httptools.HttpResponseParser(self)

    def feed(self, data: bytes) -> None:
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
