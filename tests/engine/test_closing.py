import gc
import weakref

from tests.engine.rig import Rig, record


async def test_a_closed_slice_leaves_memory_without_a_collection():
    """A node seldom makes a full one, and the suggest list holds content."""
    gc.disable()
    try:
        rig = Rig()
        rig.slice.admit([record(1, "ada")])
        phrases = weakref.ref(rig.slice.phrases)
        await rig.restart()
        assert phrases() is None
        rig.close()
    finally:
        gc.enable()
