"""What the cluster state knows of the recovery bundle."""

from typing import Annotated

from msgspec import Struct, field

from efface.base.versions import since
from efface.cluster.control import commands as c
from efface.cluster.control.keyring import Keyring
from efface.cluster.control.mirrors import Mirrors

RECORDS_SINCE = 6  # the cluster's version from which there is a recovery log
ANY_KEY = b""  # among a shard's signers, until its recovery manifest is known to be under a logged key


class BundleState(Struct):
    decided_at: int = 0  # the position at which the nodes last found out whether they share one
    origin: str = ""  # of the one that they share. An earlier release may have decided to do without
    seen_by: tuple[str, ...] = ()  # the nodes that found it there when that was decided
    generation: int = 0
    holds: int = 0  # the log through this position, at least
    irrevocable_at: int = 0  # no erasure and no revocation of a token comes after this position, once it is decided
    # By shard: the position at which the log learnt that it has one.
    manifests: dict[int, int] = field(name="binders", default_factory=dict)
    signers: dict[int, list[bytes]] = {}  # by shard: the keys that its recovery manifest may be under, the oldest first
    entry_keys: dict[int, bytes] = {}  # by shard
    adoption: str = ""  # the last time that the nodes went on with a copy of it
    adopted_terms: list[int] = []  # each shard's term then. A manifest of that term or an earlier one may be old
    moved_at: int = 0  # the position at which a move last began or ceased to switch
    mirrors: Mirrors = field(default_factory=Mirrors)
    # By shard: the highest that its recovery manifest is known to have had.
    manifest_counts: dict[int, int] = field(name="binder_counts", default_factory=dict)
    witnesses: Annotated[dict[int, dict[int, c.SetWitness]], since(7)] = {}  # by shard and term
    accepted_terms: Annotated[dict[int, int], since(7)] = {}  # by shard: the last that was given up with no proof

    @property
    def placed_at(self) -> int:
        """The recovery log takes the control log's entries only once the tail has come so far."""
        return max(self.decided_at, self.moved_at)

    @property
    def shared(self) -> bool:
        return bool(self.origin)

    def adopt(self, command: c.BundleAdopted, terms: list[int]) -> None:
        if command.adoption != self.adoption:
            self.adoption, self.adopted_terms, self.entry_keys = command.adoption, terms, {}
            self.mirrors = Mirrors()  # the original may still use them, and would take this copy's erasures for its own

    def replace_entry_key(self, command: c.EntryKey, position: int) -> None:
        if self.entry_keys.get(command.shard, b"") == command.replaces:
            self.entry_keys[command.shard] = command.public
            self.manifests.setdefault(command.shard, position)

    def change_witnesses(self, command: c.SetWitness | c.ForgetWitnesses) -> None:
        its = self.witnesses.get(command.shard, {})
        if isinstance(command, c.ForgetWitnesses):
            self.witnesses[command.shard] = {term: named for term, named in its.items() if term >= command.term}
        elif command.revision == (its[command.term].revision + 1 if command.term in its else 0):
            self.witnesses[command.shard] = its | {command.term: command}

    def accept_loss(self, shard: int, through_term: int, version: int) -> None:
        """It begins again from whatever the bundle has, so no later give-up need prove that it has more."""
        if version >= 7:
            self.accepted_terms[shard] = through_term
            self.witnesses.setdefault(shard, {})

    def note_restore(self, shards: int, version: int) -> None:
        if version >= 7:
            self.witnesses, self.accepted_terms = {shard: {} for shard in range(shards)}, {}

    def may_be_copied(self, shard: int, term: int) -> bool:
        """Whether a recovery manifest that was last written in this term may have come with a copy."""
        return shard < len(self.adopted_terms) and term <= self.adopted_terms[shard]

    def signers_of(self, shard: int) -> list[bytes]:
        """0.3.0 logged no keys.

        A restore or a recovery trusts a recovery manifest as it does the log, which may lack its key.
        """
        return self.signers.get(shard, [ANY_KEY] if shard in self.manifests else [])

    def apply(
        self,
        command: c.ShareBundle | c.ClaimBundle | c.Bundled | c.RecoveryManifestMade | c.RecoveryManifestKey,
        position: int,
    ) -> None:
        match command:
            case c.ShareBundle() if command.decided_at == self.decided_at:
                self.decided_at, self.origin, self.seen_by = position, command.origin, command.seen_by
            case c.Bundled() if self.shared:
                self.holds = max(self.holds, command.position)
            case c.RecoveryManifestMade():
                self.manifests.setdefault(command.shard, position)
                if command.count > self.manifest_counts.get(command.shard, 0):
                    self.manifest_counts[command.shard] = command.count
            case c.RecoveryManifestKey():
                keys = self.signers_of(command.shard)
                keys = keys[keys.index(command.found) :] if command.found in keys else keys
                self.signers[command.shard] = list(dict.fromkeys([*keys, command.key]))
            case c.ClaimBundle():
                self.decided_at, self.origin, self.seen_by = position, command.origin, ()
                self.generation, self.signers, self.entry_keys = command.generation, {}, {}
        if self.decided_at == position:
            self.irrevocable_at, self.mirrors = position, Mirrors()


def sharers(state: Keyring) -> tuple[str, ...]:
    """The nodes that must see the bundle and the snapshots: the voters, or both nodes of two."""
    others = filter(state.usable, state.members if state.size <= 2 else ())
    return tuple(dict.fromkeys((*state.usable_voters, *others)))
