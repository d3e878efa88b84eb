"""A stage that may last longer than one command: it runs in the background, and the command waits for it a while.

The machines' parts of a stage meet in the bucket. They leave times, figures and outcomes there, and never commands.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence

import click
from machine import POLL_S, Machine
from obstore.store import S3Store
from run_plan import BUCKET

STILL_RUNNING = 75  # EX_TEMPFAIL
LOOK_S = 3.0  # for other machines' failures. The bucket also holds the bundle, whose latency is being measured
_IN_BACKGROUND = "LARGE_RUN_IN_BACKGROUND"


class OtherFailed(click.ClickException):
    pass


class Job:
    def __init__(self, machine: Machine, name: str) -> None:
        self.machine, self.name = machine, name
        self.log, self.outcome = machine.results / f"{name}.log", machine.work / f"{name}.outcome"
        self._notes = S3Store(BUCKET, prefix=f"run/{name}", client_options={"allow_http": True})
        self._looked_s = 0.0

    def post(self, key: str, value: bytes = b"") -> None:
        self._notes.put(f"{key}/{self.machine.index}", value)

    def gather(self, key: str, count: int) -> list[bytes]:
        """Waits until so many machines have posted under the key."""
        while len(paths := self._posted(key)) < count:
            self.sleep(1.0)
        return list(map(self._read, paths))

    @property
    def has_all_results(self) -> bool:
        return len(self._posted("result")) == self.machine.plan.loaders

    def sleep(self, seconds: float) -> None:
        """Raises as soon as another machine's part has failed, since this one's is then of no use."""
        deadline = time.monotonic() + seconds
        while (left_s := deadline - time.monotonic()) > 0:
            if time.monotonic() > self._looked_s + LOOK_S:
                self._looked_s = time.monotonic()
                for path in self._posted("failed"):
                    raise OtherFailed(self._read(path).decode())
            time.sleep(min(left_s, POLL_S))

    def call(self, command: Sequence[str]) -> None:
        if self.outlast(subprocess.Popen(command)):
            raise click.ClickException(f"a command ended with: {self.last_line()}")

    def outlast(self, process: subprocess.Popen) -> int:
        while process.poll() is None:
            self.sleep(POLL_S)
        return process.returncode

    def last_line(self) -> str:
        lines = self.log.read_text(errors="replace").splitlines()
        return next((line for line in reversed(lines) if line and not line.startswith("{")), "")[:600]

    def _posted(self, key: str) -> list[str]:
        return [note["path"] for note in self._notes.list(key).collect()]

    def _read(self, path: str) -> bytes:
        return bytes(self._notes.get(path).bytes())


def run_as_job(machine: Machine, name: str, work: Callable[[Job], None], wait_s: float) -> None:
    job = Job(machine, name)
    if os.environ.pop(_IN_BACKGROUND, None):
        _perform(job, work)
    if machine.process("job"):
        raise click.ClickException("another stage is still running; use `wait` or `cancel`")
    if job.log.exists():
        raise click.UsageError(f"{name} has been run; count up")
    (machine.work / "job.name").write_text(name)
    machine.spawn("job", [sys.executable, "-u", *sys.argv], job.log, **{_IN_BACKGROUND: "1"})
    wait_for_job(machine, wait_s)


def _perform(job: Job, work: Callable[[Job], None]) -> None:
    """Ends this process, and with it all that the work has started, except by `Machine.spawn`."""
    try:
        work(job)
        job.outcome.write_text("0")
    except SystemExit as verdict:
        job.outcome.write_text(str(verdict.code))
    except OtherFailed as failure:
        print(f"stopped, since {failure.message}")
    except Exception as failure:
        sys.excepthook(type(failure), failure, failure.__traceback__)
        print(f"FAILED: {failure}")
        job.post("failed", f"machine {job.machine.index} failed: {failure}".encode())
    finally:
        os.killpg(0, signal.SIGKILL)


def wait_for_job(machine: Machine, wait_s: float) -> None:
    """Prints the last line of the job's log, and exits with its outcome."""
    if not (named := machine.work / "job.name").exists():
        return
    job, deadline = Job(machine, named.read_text()), time.monotonic() + wait_s
    while (is_running := machine.process("job")) and time.monotonic() < deadline:
        time.sleep(POLL_S)
    if line := job.last_line():
        click.echo(f"{machine.role} {machine.rank}: {line}")
    sys.exit(STILL_RUNNING if is_running else int(job.outcome.read_text()) if job.outcome.exists() else 1)


def cancel_job(machine: Machine) -> None:
    machine.kill("job")
    machine.signal("node", signal.SIGCONT)  # if the job was slowing it
