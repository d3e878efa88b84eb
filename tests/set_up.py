"""Tells a test that broke its promise from one that did not get that far."""

from unittest import mock

from efface.base.config import layout


class SetUpFailed(Exception):
    """The test did not get as far as its promise."""


def need(value, what: str):
    if not value:
        raise SetUpFailed(f"needs {what}")
    return value


founding_two_nodes = mock.patch.object(layout, "check_count", lambda *_: None)  # as earlier releases could


@founding_two_nodes
def init_any_cluster(*arguments, **options):
    return layout.init_cluster(*arguments, **options)
