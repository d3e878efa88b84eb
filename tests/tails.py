"""With `--durations`, shows where a run's workers were idle, and which groups of tests they waited for."""

from collections import defaultdict

SHOWN = 12


class Tails:
    def __init__(self) -> None:
        self._groups = defaultdict(list)

    def pytest_runtest_logreport(self, report) -> None:
        self._groups[dict(report.user_properties).get("group", report.nodeid)].append((report.start, report.stop))

    def pytest_terminal_summary(self, terminalreporter) -> None:
        if spans := [(min(steps)[0], max(steps)[1], name) for name, steps in self._groups.items()]:
            began, ended = min(spans)[0], max(stop for _, stop, _ in spans)
            busy_s = sum(stop - start for steps in self._groups.values() for start, stop in steps)
            terminalreporter.section(f"{busy_s / (ended - began):.1f} workers were busy for {ended - began:.0f} s")
            for title, key in ("longest", lambda span: span[1] - span[0]), ("last", lambda span: span[1]):
                for start, stop, name in sorted(spans, key=key, reverse=True)[:SHOWN]:
                    terminalreporter.line(f"{title}: {name}, from {start - began:.0f} to {stop - began:.0f} s")
