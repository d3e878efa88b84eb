"""`--forbid-skips`. CI installs every package that a test needs, so a skip there would hide a test that never ran."""

import pytest

_KERNELS = "the kernel does not let this user "


def may_not(what: str) -> str:
    """The only reason for a skip that is allowed, since no installation can end it."""
    return _KERNELS + what


def _judged(report):
    if report.skipped and not hasattr(report, "wasxfail") and _KERNELS not in (reason := report.longrepr[2]):
        report.outcome, report.longrepr = "failed", f"--forbid-skips: {reason}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _judged((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return _judged((yield))
