"""The bridge dies at each step of an erasure. The tool sends a request again only if it got no reply."""

import uuid

import pytest

from tests.bridge.parties import person, until

DYING = """
import os, signal
from efface.bridge.cases import Cases
from efface.cli.main import main
from efface.client import AsyncClient

put, create = Cases.put, AsyncClient.create_request

def reach(step):
    if step == {step!r}:
        os.kill(os.getpid(), signal.SIGKILL)

async def create_request(*arguments, **options):
    reach("matched")
    status = await create(*arguments, **options)
    reach("filed")
    return status

def save(self, case, due_s):
    is_new = self.get(case.id) is None
    if not is_new and case.is_final:
        reach("complete" if case.callbacks else "called back")
    put(self, case, due_s)
    reach("saved" if is_new else "waiting")

Cases.put, AsyncClient.create_request = save, create_request
main()
"""


@pytest.mark.parametrize("tool", ["fides", "opendsr"])
def test_no_kill_loses_a_request_or_its_callback(bridge, client, receiver, tool):
    (tenant, address), request = person(client), str(uuid.uuid4())
    send, case = getattr(bridge, tool), f"{request}-erasure" if tool == "fides" else request

    def check_it_died():
        assert bridge.process.wait(120) == -9
        assert address.encode() not in bridge.kept()

    def successes():
        return [call for call in receiver.calls if call.body.get("request_status", "completed") == "completed"]

    client.put_custodian(name := f"slow-{tenant[:8]}", [tenant])  # it never confirms, so the erasure waits
    for step in "matched", "filed", "saved":
        bridge.start(tool, program=("-c", DYING.format(step=step)))
        with pytest.raises(ConnectionError):
            send("erasure", request, address)
        check_it_died()
        assert (client.get_record(tenant, "T-1") is None) == (step != "matched")
    bridge.start(tool)
    assert send("erasure", request, address).status in (201, 202)
    bridge.start(tool, program=("-c", DYING.format(step="waiting")))
    check_it_died()
    client.retire_custodian(name, abandon=True)
    assert client.wait_for_request(case, timeout_s=120).state == "complete"
    bridge.start(tool, program=("-c", DYING.format(step="complete")))
    check_it_died()
    assert not successes()
    receiver.answer = lambda: bridge.kill() or 500  # in the midst of the callback
    bridge.start(tool)
    check_it_died()
    receiver.answer = lambda: 200
    bridge.start(tool, program=("-c", DYING.format(step="called back")))
    check_it_died()
    bridge.start(tool)
    until(lambda: not bridge.unfinished())
    assert len(successes()) == 3
    assert len(client.get_request(case).erasures) == 1
