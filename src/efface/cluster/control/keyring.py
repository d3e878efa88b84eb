"""The part of the cluster state that says how each secret is dealt, and when one is destroyed.

A dealing is *open* from before its first share is sent, *living* once all its keepers have synced theirs, and
*obsolete* when they are to sweep them. A living dealing becomes obsolete only when its secret is destroyed, or when a
*full* one takes its place: one that all of today's keepers hold. models/keys.py checks these rules.

A keeper that is away holds a share that is *carried* for it as surely as the earlier share that unmasks it.
"""

from collections.abc import Collection, Iterator

from msgspec import Struct

from efface.base.config.voters import across_zones
from efface.cluster.control import commands as c
from efface.cluster.control.membership import Membership
from efface.cluster.control.model import Dealing, Obsolete, owner_of

MOST_KEEPERS = 51


def threshold_of(keepers: int) -> int:
    """A majority, or half of an even count: no minority reaches it, and the loss of none falls short of it."""
    return (keepers + 1) // 2


class Keyring(Membership, Struct):
    dealings: dict[str, Dealing] = {}  # each secret's newest living one
    earlier_dealings: dict[str, list[Dealing]] = {}  # living too
    open_dealings: dict[str, Dealing] = {}
    obsolete: list[Obsolete] = []
    swept: dict[str, int] = {}
    shares_lost_at: dict[str, int] = {}  # by keeper
    abandoned_keepers: list[str] = []

    @property
    def shareholders(self) -> tuple[str, ...]:
        """Who should hold shares. A revoked node does: it may come back, and its shares with it.

        Of two nodes only the voter does. Two shares would either both be needed, or each be the whole key.
        """
        members = self.members
        if len(members) <= 2:
            return tuple(sorted(members, key=lambda name: name not in self.control)[:1])
        if len(members) > MOST_KEEPERS:
            chosen = {member.name for member in across_zones([self.nodes[n].member for n in members], MOST_KEEPERS)}
            return tuple(name for name in members if name in chosen)
        return members

    def living(self, secret: str) -> list[Dealing]:
        """The dealings from which the secret can be had, the newest first."""
        newest = self.dealings.get(secret)
        return [newest, *self.earlier_dealings.get(secret, ())] if newest and newest.keepers else []

    def kept_dealings(self) -> Iterator[Dealing]:
        """All whose shares must not be swept."""
        for secret in self.dealings:
            yield from self.living(secret)
        yield from self.open_dealings.values()

    def dealt_at(self, secret: str) -> int:
        """The position of the secret's latest dealing, open or not."""
        latest = self.open_dealings.get(secret) or self.dealings.get(secret)
        return latest.position if latest else 0

    def is_destroyed(self, secret: str) -> bool:
        """Whether no obsolete dealing can be opened any longer: of the secret, or of any other of the same node."""
        return all(owner_of(old.secret) != owner_of(secret) for old in self.obsolete)

    def has_stray_share(self, keeper: str, dealt_at: int) -> bool:
        """Whether the keeper's share of a dealing may be on a disk that it no longer has, and so cannot sweep."""
        return self.nodes[keeper].replaced_at > dealt_at

    def sound_keepers(self, dealing: Dealing) -> set[str]:
        """Those that are not known to have lost their share."""
        return {
            keeper
            for keeper in dealing.keepers
            if max(self.nodes[keeper].replaced_at, self.shares_lost_at.get(keeper, 0)) <= dealing.position
        }

    def is_settled(self, secret: str, keepers: Collection[str]) -> bool:
        """Whether the secret's only dealing is a full one."""
        others = secret in self.earlier_dealings or secret in self.open_dealings
        return not others and self._is_full(self.dealings[secret], keepers)

    def undealt(self) -> list[str]:
        """The nodes that count as lost to some key, because of a share that they lack or have left on another disk."""
        keepers = self.shareholders
        encrypted = any(self.kept_dealings())  # a node that is removed leaves a destroyed dealing, even with no key
        lost = {name for name in keepers if encrypted and self.nodes[name].secret not in self.dealings}
        for secret, dealing in self.dealings.items():
            if dealing.keepers and not self.is_settled(secret, keepers):
                lost.update(set(keepers) - self.sound_keepers(dealing) or keepers)
        for old in self.obsolete:
            lost.update(name for name in old.dealing.keepers if self.has_stray_share(name, old.dealing.position))
        return [name for name in keepers if name in lost]

    def removed_unswept(self) -> list[str]:
        """The removed nodes whose shares keep a revoked key alive, whatever the members do."""
        revoked = {owner_of(node.secret) for node in self.nodes.values() if node.revoked_at or node.shed_at}
        found = set[str]()
        for old in self.obsolete:
            keepers = old.dealing.keepers if owner_of(old.secret) in revoked else ()
            removed = {k for k in keepers if self.nodes[k].state == "removed" and self.swept.get(k, 0) < old.since}
            stray = (keeper for keeper in keepers if self.has_stray_share(keeper, old.dealing.position))
            if len(removed.union(stray)) >= old.dealing.threshold:
                found |= removed
        return sorted(found.difference(self.abandoned_keepers))

    def can_spare_shares_of(self, name: str) -> bool:
        """In version 1 a revoked node lost its shares of the other keys."""
        return self.version > 1 or all(
            sum(other != name and self.usable(other) for other in dealing.keepers) >= dealing.threshold
            for secret, dealing in self.dealings.items()
            if secret != self.nodes[name].secret
        )

    def destroy(self, secret: str) -> None:
        """Has the keepers sweep every share of the secret. It can never be dealt again."""
        self._replace_dealings(secret, Dealing(self.position, (), 0, ()))

    def forget_keys(self) -> None:
        self.dealings, self.earlier_dealings, self.open_dealings = {}, {}, {}
        self.obsolete, self.swept, self.shares_lost_at, self.abandoned_keepers = [], {}, {}, []

    def apply_to_keys(self, command: c.KeyCommand) -> None:
        match command:
            case c.OpenDealing():
                self._open(command)
            case c.ConfirmDealing():
                self._confirm(command)
            case c.SharesLost():
                self.shares_lost_at[command.keeper] = max(self.shares_lost_at.get(command.keeper, 0), command.position)
            case c.Swept():
                self.swept[command.keeper] = max(self.swept.get(command.keeper, 0), command.position)
                self._forget_destroyed()
            case c.AbandonShares() if command.keeper in self.removed_unswept():
                self.abandoned_keepers.append(command.keeper)
                self._forget_destroyed()
            case c.Deal():
                self._deal(command)

    def _is_full(self, dealing: Dealing, keepers: Collection[str]) -> bool:
        return (
            dealing.threshold == threshold_of(len(keepers))
            and len(dealing.keepers) == len(keepers)
            and self.sound_keepers(dealing) == set(keepers)
        )

    def _open(self, command: c.OpenDealing) -> None:
        secret = command.secret
        may_deal = secret not in self.dealings if command.is_new else self.living(secret)
        if command.is_new and secret.count("/") == 3:  # a replica's key, which must not come back after its node's
            may_deal = may_deal and self.living(secret.rpartition("/")[0])
        if may_deal and command.follows == self.dealt_at(secret) and self._can_unmask(command):
            if given_up := self.open_dealings.get(secret):
                self.obsolete.append(Obsolete(secret, self.position, given_up))
            dealing = Dealing(self.position, command.keepers, command.threshold, command.share_hashes, command.carried)
            self.open_dealings[secret] = dealing
            for node in self.nodes.values() if command.is_new else ():
                node.derives_keys |= node.secret == secret

    def _can_unmask(self, command: c.OpenDealing) -> bool:
        sources, living = {each.keeper: each.source for each in command.carried}, self.living(command.secret)
        return all(
            any(source in dealing.share_hashes and keeper in self.sound_keepers(dealing) for dealing in living)
            for keeper, source in sources.items()
        )

    def _confirm(self, command: c.ConfirmDealing) -> None:
        secret, dealing = command.secret, self.open_dealings.get(command.secret)
        if dealing and dealing.position == command.position and self.sound_keepers(dealing) == set(dealing.keepers):
            del self.open_dealings[secret]
            if self._is_full(dealing, self.shareholders):
                self._replace_dealings(secret, dealing)
            else:
                if earlier := self.living(secret):
                    self.earlier_dealings[secret] = earlier
                self.dealings[secret] = dealing

    def _deal(self, command: c.Deal) -> None:
        current = self.dealings.get(command.secret)
        if any(self.has_stray_share(keeper, command.begun_at) for keeper in command.keepers):
            return
        if (current.position if current else 0) == command.replaces and (not current or current.keepers):
            dealing = Dealing(self.position, command.keepers, command.threshold, command.share_hashes)
            self._replace_dealings(command.secret, dealing)

    def _replace_dealings(self, secret: str, dealing: Dealing) -> None:
        replaced = [*filter(None, [self.open_dealings.pop(secret, None)]), *self.living(secret)]
        # The widest goes last, and is the one whose keepers a certificate names.
        replaced.sort(key=lambda old: len(old.keepers))
        self.obsolete += [Obsolete(secret, self.position, old) for old in replaced]
        self.earlier_dealings.pop(secret, None)
        self.dealings[secret] = dealing
        self._forget_destroyed()

    def _forget_destroyed(self) -> None:
        self.obsolete = [old for old in self.obsolete if self._shares_left(old) >= old.dealing.threshold]

    def _shares_left(self, old: Obsolete) -> int:
        """Stray shares that are enough by themselves are beyond help, and waiting for them would never end."""
        dealing = old.dealing
        swept = [keeper for keeper in dealing.keepers if self.swept.get(keeper, 0) >= old.since]
        abandoned = sum(keeper in dealing.keepers and keeper not in swept for keeper in self.abandoned_keepers)
        stray = abandoned + sum(self.has_stray_share(keeper, dealing.position) for keeper in swept)
        return len(dealing.keepers) - len(swept) - abandoned + min(stray, dealing.threshold - 1)
