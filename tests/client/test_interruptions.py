"""A signal handler, such as a time limit's, may raise between any two instructions of a call."""

import itertools
import sys

import pytest

from efface import Client
from efface.client import response, transport

WATCHED = {transport.__file__, response.__file__}


def hit_of(request):
    hit = {"kind": "chunk", "text": request.path.split("/")[3], "score": 1.0, "record": "r"}
    return 200, {"hits": [hit], "partial": False, "cached": False}


def interrupt(instruction, exception, call):
    """Raises at that instruction of the connection's code. Returns whether there was one, and what the call raised."""
    counter, raised = itertools.count(), []

    def trace(frame, event, _):
        frame.f_trace_opcodes = True
        if event == "opcode" and next(counter) == instruction:
            raised.append(exception())
            raise raised[0]
        return trace if frame.f_code.co_filename in WATCHED else None

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        call()
    except exception as error:
        return raised, [error]
    finally:
        sys.settrace(before)
    return raised, []


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("exception", [TimeoutError, KeyboardInterrupt])
def test_wherever_a_call_is_interrupted_it_ends_there_and_the_next_gets_its_own_reply(node, exception):
    swallowed = []
    with Client(urls=[node(hit_of).url], token="t") as client:
        for instruction in itertools.count():
            for tenant in "before", "after", "before":
                assert [hit.text for hit in client.search(tenant, "x").hits] == [tenant]
            raised, escaped = interrupt(instruction, exception, lambda: client.search("interrupted", "x"))
            if not raised:
                break
            swallowed += [instruction] * (escaped != raised)
    assert instruction > 100
    assert swallowed == []
