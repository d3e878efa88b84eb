"""The copies of replicas that the folders hold, and which of them are whole."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property

from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.cluster.keys.replica_keys import FOLDER, manifest_of
from efface.engine.offline import OfflineReplica, Unreadable
from efface.snapshots.folders.inputs import Folder
from efface.snapshots.folders.keys import Keys


@dataclass
class Copy:
    """It is *whole* if it has every write that was acknowledged before it was made, or before its node was stopped."""

    folder: Folder
    shard: int
    incarnation: str
    files: OfflineReplica
    key: bytes | None = field(default=None, repr=False)
    tenants: set[bytes] = field(default_factory=set)  # whose slices can be read
    damage: str = ""
    doubt: str = ""  # why it may lack writes, though its files are sound
    testifies: bool = False  # it is whole by itself, and of the history that is being restored
    term: int = 0  # if so, its shard's term then

    @property
    def name(self) -> str:
        return f"shard {self.shard} in {self.folder.path}"

    @cached_property
    def state(self) -> ClusterState:
        """The last that it has kept up with. A node that is stopped leaves its shards with all their writes so far."""
        last, node = self.folder.state, self.folder.node
        shard = last.shards[self.shard] if self.shard < len(last.shards) else None
        return self.folder.state_at_stop if shard and node in shard.holders and node not in shard.members else last

    @cached_property
    def whole_at_ms(self) -> int:
        return self.folder.logged_at_ms(self.state.position)

    @property
    def flaw(self) -> str:
        """Empty if it is whole."""
        return self.damage or self.doubt


def find_copies(folders: Sequence[Folder], keys: Keys, state: ClusterState, log: LocalLog) -> list[Copy]:
    """Reads every file once, and keeps none of it."""
    copies = [_read(folder, *place, keys, state) for folder in folders for place in _places(folder, state)]
    sound = {(shard, folder.node) for folder in folders for shard in range(len(folder.state.shards))}
    sound -= {(copy.shard, copy.folder.node) for copy in copies if copy.damage}
    for copy in copies:
        own = copy.state
        shard = own.shards[copy.shard] if copy.shard < len(own.shards) else None
        owed = [node for node in shard.unmerged if node in shard.holders and own.usable(node)] if shard else []
        if absent := [node for node in owed if node != copy.folder.node and (copy.shard, node) not in sound]:
            copy.doubt = f"it had yet to get the writes that only {', '.join(absent)} may have"
        copy.doubt = _doubt(copy, state) or copy.doubt
        is_same_history = copy.folder.log and copy.folder.log.tip().link == log.link(copy.folder.state.position)
        if is_same_history and not (copy.flaw or owed or copy.folder.was_doubted):
            copy.testifies, copy.term = True, own.shards[copy.shard].term
    return copies


def _places(folder: Folder, state: ClusterState) -> list[tuple[str, int]]:
    """By incarnation and shard. A replica that is empty has no files, and one that is lost only a manifest."""
    disk, shards = folder.disk, enumerate(folder.state.shards)
    found = {(_incarnation(folder, number), number) for number, shard in shards if folder.node in shard.holders}
    for top in FOLDER, manifest_of(FOLDER):
        for incarnation in (name for name in disk.listdir(top) if disk.is_folder(f"{top}/{name}")):
            names = disk.listdir(f"{top}/{incarnation}")
            found.update((incarnation, number) for number in range(len(state.shards)) if str(number) in names)
    return sorted(found)


def _incarnation(folder: Folder, shard: int) -> str:
    node = folder.state.nodes[folder.node]
    return str(node.kept.get(shard, node.incarnation))


def _read(folder: Folder, incarnation: str, shard: int, keys: Keys, state: ClusterState) -> Copy:
    path = f"{FOLDER}/{incarnation}/{shard}"
    copy = Copy(folder, shard, incarnation, OfflineReplica(folder.disk, path, manifest_of(path)))
    for tenant in (key for key in copy.files.tenants() if key in state.tenants and not state.tenants[key].gone):
        try:
            copy.key = keys.of_replica(folder.node, incarnation, shard)
            store = copy.files.open(tenant, copy.key)
            if sum(1 for _ in store.load()):
                copy.tenants.add(tenant)
            if store.is_damaged:
                copy.damage = "some of its files are damaged, old or missing"
        except (Unreadable, OSError) as error:
            copy.damage = f"it cannot be read: {error}"
    return copy


def _doubt(copy: Copy, today: ClusterState) -> str:
    node, own = copy.folder.node, copy.state
    if node not in own.nodes:
        return "its folder has no log that says whether it was in sync"
    is_current = copy.incarnation == _incarnation(copy.folder, copy.shard)
    if not is_current or node not in own.shards[copy.shard].trusted or copy.shard in own.snapshots.reloads:
        return "it was not in sync"
    # The log may be behind the files after a power cut, and lack the word that the replica was deleted.
    may_differ = copy.folder.was_doubted or node not in today.shards[copy.shard].holders
    if may_differ and not copy.tenants and copy.shard in _shards_in_use(own):
        return "it is empty, and the shard may have come to that node later, or have left it"
    return ""


def _shards_in_use(state: ClusterState) -> set[int]:
    return {shard for tenant in state.tenants.values() if not tenant.gone for shard in tenant.shards}
