"""Commands that deal shares of keys, and destroy them."""

from efface.cluster.control.commands.base import Base
from efface.cluster.control.model import Carried


class OpenDealing(Base):
    """Shares are about to be sent. It gives up any open dealing, and does nothing unless `follows` is the latest."""

    secret: str
    follows: int  # a position, or 0
    is_new: bool  # the dealer has just made the secret, so it does nothing if there is one of that name
    keepers: tuple[str, ...]
    threshold: int
    share_hashes: tuple[bytes, ...]
    carried: tuple[Carried, ...] = ()  # after those that lead to their sources, if those were carried too


class ConfirmDealing(Base):
    """Every share of the dealing that was opened at this position is synced by its keeper, or carried."""

    secret: str
    position: int


class SharesLost(Base):
    """The keeper lacks a share of some dealing before this position."""

    keeper: str
    position: int


class Deal(Base):
    """Only in version 1. Every keeper holds its share of a dealing, which replaces the one at position `replaces`."""

    secret: str
    replaces: int
    keepers: tuple[str, ...]
    threshold: int
    share_hashes: tuple[bytes, ...]
    begun_at: int = 0  # a position; a keeper whose disk was replaced since may have its share on the earlier one


class Swept(Base):
    """The keeper holds no share that was obsolete at this position."""

    keeper: str
    position: int


class AbandonShares(Base):
    """This removed node will never sweep. No key waits for that any more, and certificates list it as abandoned."""

    keeper: str


KeyCommand = OpenDealing | ConfirmDealing | SharesLost | Deal | Swept | AbandonShares
