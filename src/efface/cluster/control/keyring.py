"""The part of the cluster state that says how each secret is dealt, and when one is destroyed."""

from msgspec import Struct

from efface.cluster.control import commands as c
from efface.cluster.control.membership import Membership
from efface.cluster.control.model import Dealing, Obsolete


class Keyring(Membership, Struct):
    dealings: dict[str, Dealing] = {}
    obsolete: list[Obsolete] = []
    swept: dict[str, int] = {}

    def is_destroyed(self, secret: str) -> bool:
        """Whether every dealing of the secret before its current one can no longer be opened."""
        return all(old.secret != secret for old in self.obsolete)

    def has_stray_share(self, keeper: str, dealt_at: int) -> bool:
        """Whether the keeper's share of a dealing may be on a disk that it no longer has, and so cannot sweep."""
        return self.nodes[keeper].replaced_at > dealt_at

    def can_spare_shares_of(self, name: str) -> bool:
        return all(
            sum(other != name and self.usable(other) for other in dealing.keepers) >= dealing.threshold
            for secret, dealing in self.dealings.items()
            if secret != self.nodes[name].secret
        )

    def destroy(self, secret: str) -> None:
        """Has the keepers sweep the secret's shares. It can never be dealt again."""
        self._replace_dealing(secret, Dealing(self.position, (), 0, ()))

    def forget_keys(self) -> None:
        self.dealings, self.obsolete, self.swept = {}, [], {}

    def apply_to_keys(self, command: c.Deal | c.Swept) -> None:
        match command:
            case c.Deal():
                self._deal(command)
            case c.Swept():
                self.swept[command.keeper] = max(self.swept.get(command.keeper, 0), command.position)
                self._forget_destroyed()

    def _deal(self, command: c.Deal) -> None:
        current = self.dealings.get(command.secret)
        if any(self.has_stray_share(keeper, command.begun_at) for keeper in command.keepers):
            return
        if (current.position if current else 0) == command.replaces and (not current or current.keepers):
            dealing = Dealing(self.position, command.keepers, command.threshold, command.share_hashes)
            self._replace_dealing(command.secret, dealing)

    def _replace_dealing(self, secret: str, dealing: Dealing) -> None:
        if secret in self.dealings:
            self.obsolete.append(Obsolete(secret, self.position, self.dealings[secret]))
        self.dealings[secret] = dealing
        self._forget_destroyed()

    def _forget_destroyed(self) -> None:
        self.obsolete = [old for old in self.obsolete if self._shares_left(old) >= old.dealing.threshold]

    def _shares_left(self, old: Obsolete) -> int:
        """Stray shares that are enough by themselves are beyond help, and waiting for them would never end."""
        dealing = old.dealing
        swept = [keeper for keeper in dealing.keepers if self.swept.get(keeper, 0) >= old.since]
        stray = sum(self.has_stray_share(keeper, dealing.position) for keeper in swept)
        return len(dealing.keepers) - len(swept) + min(stray, dealing.threshold - 1)
