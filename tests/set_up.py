"""Tells a test that broke its promise from one that did not get that far."""


class SetUpFailed(Exception):
    """The test did not get as far as its promise."""


def need(value, what: str):
    if not value:
        raise SetUpFailed(f"needs {what}")
    return value
