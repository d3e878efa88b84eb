"""The two ways in which a request fails, in any process and over HTTP, and the errors that a log may quote."""


class Refused(Exception):
    """The request is wrong and nothing was changed."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status, self.code, self.message = status, code, message

    def __reduce__(self) -> tuple[object, ...]:
        """Task queues and process pools pickle what a call raises, and `args` alone cannot make one again."""
        return Exception.__new__, (type(self), *self.args), vars(self)


class Unavailable(Exception):
    """No answer now; try again. A write may or may not have happened."""


class Overloaded(Unavailable):
    """A bounded queue is full."""


class Internal(Unavailable):
    """A bug of ours. A client gets a 500; the rules go on as they do past any peer that does not answer."""


class Explained(Exception):
    """Its message holds no id or content, so a node's log shows it, unlike that of any other exception."""


class LaterFormat(Explained, ValueError):
    def __init__(self, what: str, found: int) -> None:
        super().__init__(f"{what} has format version {found}, so a later release wrote it. Run that release again")
