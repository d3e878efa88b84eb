"""What the cluster state knows of the nodes' own keys: who endorses them, and which are admitted or withdrawn."""

from collections.abc import Mapping

from msgspec import Struct

from efface.base.config.settings import Admission, Authority, NodeConfig
from efface.base.net.allow_list import AllowList
from efface.cluster.control import commands as c
from efface.cluster.control.model import Node, without

# The commands after which the allow list may be another.
CHANGES = c.Entrust | c.AddNode | c.Withdraw


class Admissions(Struct):
    authority: Authority | None = None  # none in a cluster of an earlier release, until its keys are rotated
    by_node: dict[str, Admission] = {}
    serials: dict[str, bytes] = {}
    withdrawn: list[str] = []
    lingering: dict[str, tuple[str, ...]] = {}  # by withdrawn node: the voters at whose etcd it may still be connected

    @property
    def operator_key(self) -> bytes:
        return self.authority.public_key if self.authority else b""

    @property
    def allow_list(self) -> AllowList:
        keys = {name: admission.public_key for name, admission in self.by_node.items()}
        return AllowList(self.operator_key, keys, {name: self.serials.get(name, b"") for name in self.withdrawn})

    @property
    def members(self) -> dict[str, Admission]:
        return {name: admission for name, admission in self.by_node.items() if name not in self.withdrawn}

    def is_forged(self, command: c.Command) -> bool:
        """A node signs for itself, or for the snapshots, and only with the key that was admitted for it."""
        if self.authority is None or not isinstance(command, c.Receipted | c.Release | c.CloseArchive):
            return False
        receipt, members = command.receipt, self.members
        signers = [receipt.custodian] if receipt.kind == "node" or receipt.custodian in self.by_node else members
        is_theirs = receipt.public_key in (
            members[name].for_certificates.public_key for name in signers if name in members
        )
        return not (is_theirs and receipt.is_signed())

    def apply(self, command: c.Command, nodes: Mapping[str, Node]) -> None:
        """The nodes are as the command has left them."""
        match command:
            case c.Entrust() if command.replaces == self.operator_key:
                if all(name in command.admissions or node.state == "removed" for name, node in nodes.items()):
                    self.authority = command.authority
                    self.by_node |= {name: one for name, one in command.admissions.items() if name in nodes}
                    self.serials = command.serials | self.serials
            case c.AddNode() if command.admission and self.authority and command.member.name in nodes:
                self.by_node.setdefault(command.member.name, command.admission)
            case c.Withdraw() if command.node in nodes and command.node not in self.withdrawn:
                if nodes[command.node].state == "removed":
                    self.withdrawn.append(command.node)
                    self.lingering |= {command.node: command.voters} if command.voters else {}

    def bar(self, command: c.Barred) -> None:
        for name in self.withdrawn[: command.withdrawn]:
            if voters := without(self.lingering.pop(name, ()), command.voter):
                self.lingering[name] = voters


def entrusting(config: NodeConfig, before: Admissions) -> list[c.Command]:
    """What admits the founders' keys, beside the command that founds or restores their cluster."""
    return [c.Entrust(before.operator_key, config.authority, config.admissions)] if config.authority else []
