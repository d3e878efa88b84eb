"""The two ways in which a request fails. Both keep their meaning across processes and over HTTP."""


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
