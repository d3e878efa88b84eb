"""Each test in this folder asserts a promise that an open bug breaks. docs/known-issues.md lists them.

`./dev test tests/known_bugs --runxfail` shows how each fails. Once one passes, it moves to the folder where it belongs.
"""

import pytest


def known_bug(name: str, *, strict: bool = True) -> pytest.MarkDecorator:
    """A strict test must fail, and at an assertion. One that depends on timing may end in any way."""
    return pytest.mark.xfail(reason=f"known bug: {name}", strict=strict, raises=AssertionError if strict else None)
