"""The stage `round`: one burst of `efface bench` under a fault, with `efface chaos` beside it."""

import contextlib
import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

import reporting
import starting
from jobs import Job
from machine import EFFACE, Machine

from efface.base.config import layout
from efface.base.errors import Unavailable
from efface.bench.plan import CERTIFIED_WITHIN_S, LEAVING_TENANT, Plan
from efface.bench.workload import Workload, tenant_name
from efface.cluster.control.absences import KEY_LEASE_S

KINDS = "plain", "leave", "slow", "restart", "zone", "rebuild"
LEAD_S = 4
OTHER_JOBS = 400  # `efface chaos` keeps about 50 waiting, and leaves about 30 behind in each round
CHAOS_NODES = 6  # it repeats its reads on every node that it knows: on 15, that was 8,000 a second whatever its rate
LINE_EVERY_S = 10
HEALTHY_WITHIN_S = 60
SLOW_STOPPED_S, SLOW_RUNNING_S = 0.2, 0.05
SILENT_S = 20  # a lost machine closes no connection, so its node is frozen for this long before it is killed


@dataclass(frozen=True)
class Round:
    number: int
    kind: str
    rate: int | None
    transport: str
    backlog: int
    fault_s: int
    replace_after_s: int
    no_chaos: bool

    def run(self, job: Job) -> None:
        machine, plan = job.machine, job.machine.plan
        match machine.role, self.kind:
            case "loader", _:
                self._generate(job)
            case "judge", _:
                self._judge(job)
            case "server", "slow" if machine.rank == len(plan.servers) - 1:
                self._slow_down(job)
            case "server", "restart" if machine.rank == len(plan.servers) - 1:
                self._restart(job)
            case "server", "zone" if machine.rank in plan.last_zone:
                self._vanish(job)
            case "spare", "zone":
                self._replace(job)

    def _schedule(self, machine: Machine) -> Plan:
        """The benchmark's own plan, for its times and its case numbers."""
        plan = machine.plan
        phases = plan.erasures, plan.calm_s, plan.burst_s, self.kind == "leave", self.number
        return Plan(Workload(), machine.client_toml, plan.rate, "vector", plan.write_rate, *phases, None, 1)

    def _start_time(self, job: Job) -> float:
        return max(map(float, job.gather("ready", job.machine.plan.loaders))) + LEAD_S

    def _await_fault(self, job: Job) -> None:
        job.sleep(self._start_time(job) + self._schedule(job.machine).burst_at_s + self.fault_s - time.time())

    # Loaders

    def _generate(self, job: Job) -> None:
        machine, output = job.machine, job.machine.work / f"{job.name}.json"
        _use_present_nodes(machine)
        if machine.rank == 0:
            self._finish_earlier_rounds(job)
            job.post("prepared")
        job.gather("prepared", 1)
        options = ["--stage=run", "--ask-start", f"--round={self.number}", f"--rate={self.rate or machine.plan.rate}"]
        options += [f"--transport={self.transport}", f"--backlog={self.backlog}", f"--output={output}"]
        with machine.client(retry_s=60) as client:
            options += ["--tenant-has-left"] * (client.get_tenant(tenant_name(LEAVING_TENANT)) is None)
        options += ["--tenant-leaves"] * (self.kind == "leave") + [f"--other-jobs={OTHER_JOBS}"]
        process = subprocess.Popen(machine.bench(*options), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        if process.stdout.readline() == "ready\n":
            job.post("ready", str(time.time()).encode())
            print(self._start_time(job), file=process.stdin, flush=True)
        ThreadPoolExecutor().submit(process.stdout.read)
        reporting.hand_in(job, process, output)

    def _finish_earlier_rounds(self, job: Job) -> None:
        machine, schedule = job.machine, self._schedule(job.machine)
        with machine.client(retry_s=60) as client:
            for number in range(self.number):
                if client.count_erasures(reference=schedule.reference_of(number)) < schedule.erasures:
                    job.call(machine.bench("--stage=finish", f"--round={number}"))
                    while client.count_erasures(state="complete") < client.count_erasures():
                        job.sleep(2)
        deadline = time.monotonic() + HEALTHY_WITHIN_S
        while not starting.is_healthy(machine) and time.monotonic() < deadline:
            job.sleep(1)

    # Faults

    def _slow_down(self, job: Job) -> None:
        """For as long as the window of the main figure lasts."""
        self._await_fault(job)
        machine, schedule = job.machine, self._schedule(job.machine)
        deadline = time.monotonic() + schedule.window_ends_s - schedule.burst_at_s - self.fault_s
        while time.monotonic() < deadline:
            machine.signal("node", signal.SIGSTOP)
            time.sleep(SLOW_STOPPED_S)
            machine.signal("node", signal.SIGCONT)
            time.sleep(SLOW_RUNNING_S)

    def _restart(self, job: Job) -> None:
        self._await_fault(job)
        began = time.monotonic()
        job.machine.kill("node")
        starting.start_node(job.machine)
        print(f"ready {time.monotonic() - began:.1f} s after it was killed")
        job.post("restarted", f"{time.monotonic() - began:.1f}".encode())

    def _vanish(self, job: Job) -> None:
        self._await_fault(job)
        job.machine.signal("node", signal.SIGSTOP)
        time.sleep(SILENT_S)
        job.machine.kill("node")
        shutil.rmtree(job.machine.node.data)
        print("the node and its data are gone, so this machine can be destroyed")

    def _replace(self, job: Job) -> None:
        self._await_fault(job)
        job.sleep(self.replace_after_s)
        machine, plan, tls = job.machine, job.machine.plan, job.machine.node.settings.tls
        left = [member for rank, member in enumerate(machine.node.founders) if rank not in plan.last_zone]
        layout.set_urls(machine.cluster, [member.url(tls) for member in left])
        lost = f"n{plan.last_zone[machine.rank] + 1}"
        command = [*EFFACE, "cluster", "replace", str(machine.cluster), lost, plan.spares[machine.rank], "--yes"]
        # One node is replaced at a time, so it fails until this machine's turn comes. It is safe to repeat.
        while job.outlast(subprocess.Popen(command)):
            job.sleep(1)
        layout.set_urls(machine.cluster, [machine.node.me.url(tls)])
        starting.start_node(machine, until_ready=False)
        print(f"started in place of {lost}")

    # The judge

    def _judge(self, job: Job) -> None:
        machine, schedule = job.machine, self._schedule(job.machine)
        figures: dict = {"stage": job.name, "kind": self.kind}
        _use_present_nodes(machine)
        job.gather("prepared", 1)
        chaos = None if self.no_chaos else self._start_chaos(job)
        first_s = 0 if self.kind in ("plain", "leave") else min(0, self.fault_s)
        timeline = reporting.Timeline(job, self.kind, self._start_time(job) + schedule.burst_at_s, first_s)
        self._await_fault(job)
        rebuild: Future | None = ThreadPoolExecutor().submit(_rebuild, machine) if self.kind == "rebuild" else None
        while True:
            with contextlib.suppress(Unavailable):
                _use_present_nodes(machine)
            is_healthy = timeline.note()
            has_ended = timeline.now_s > schedule.window_ends_s - schedule.burst_at_s and self._is_certified(machine)
            is_overdue = timeline.now_s > CERTIFIED_WITHIN_S
            if ((has_ended and is_healthy) or is_overdue) and (rebuild is None or rebuild.done()):
                break
            job.sleep(LINE_EVERY_S)
        figures["healthy_at_the_end"] = is_healthy or starting.is_healthy(machine)
        if rebuild:
            figures |= rebuild.result()
        if self.kind == "restart":
            figures["restarted_s"] = float(job.gather("restarted", 1)[0])
        if chaos:
            job.gather("result", 1)  # its sweep is a flood of reads, which must not fall in the time that is judged
            chaos.terminate()
            print("`efface chaos` is reading everything back")
            figures["chaos_passed"] = job.outlast(chaos) == 0
            with contextlib.suppress(ValueError, IndexError):
                figures["chaos"] = json.loads((machine.results / f"{job.name}-chaos.txt").read_text().splitlines()[-1])
        reporting.conclude(job, figures)

    def _start_chaos(self, job: Job) -> subprocess.Popen:
        machine = job.machine
        with machine.client(retry_s=60) as client:
            evict_after_s, urls = float(client.settings()["evict_after_s"]), [n.url for n in client.cluster().nodes]
        # A node that is being replaced is revoked as soon as it has dropped its key.
        revoked_after_s = min(evict_after_s, KEY_LEASE_S) if self.kind == "zone" else evict_after_s
        options = [f"--set=evict_after_s={revoked_after_s}", f"--rate={machine.plan.chaos_rate}"]
        # From the last server, which has the faults, evenly through the zones.
        known = shutil.copytree(machine.cluster, machine.work / "chaos", dirs_exist_ok=True)
        layout.set_urls(known, [*dict.fromkeys(urls[-1 - n * len(urls) // CHAOS_NODES] for n in range(CHAOS_NODES))])
        options += [f"--cluster={known / layout.CLIENT_FILE}", "--clients=1"]
        options += [f"--history={machine.work / job.name}.history"]
        with (machine.results / f"{job.name}-chaos.txt").open("wb") as output:
            return subprocess.Popen([*EFFACE, "chaos", "--seconds=86400", *options], stdout=output, stderr=output)

    def _is_certified(self, machine: Machine) -> bool:
        schedule = self._schedule(machine)
        with contextlib.suppress(Unavailable), machine.client() as client:
            complete = client.count_erasures(state="complete", reference=schedule.reference)
            return complete >= schedule.erasures + schedule.tenant_leaves
        return False


def _use_present_nodes(machine: Machine) -> None:
    """A round may have replaced some."""
    with machine.client(retry_s=60) as client:
        layout.set_urls(machine.cluster, [node.url for node in client.cluster().nodes])


def _rebuild(machine: Machine) -> dict:
    began = time.monotonic()
    with machine.client(retry_s=300) as client:
        if not (ready := [snapshot for snapshot in client.snapshots() if snapshot.state == "ready"]):
            return {"rebuild": "impossible, since the plan has no --snapshot"}
        state = client.rebuild(min(ready, key=lambda snapshot: snapshot.created_at).id).state
    return {"rebuild": state, "rebuild_s": round(time.monotonic() - began)}
