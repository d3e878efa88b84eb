"""Tokens. The log holds only their hashes."""

import hashlib
import secrets
from typing import cast

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Token
from efface.server.front import Front, not_found


class Access(Front):
    def __init__(self, mirror: StateFollower) -> None:
        super().__init__(mirror)
        self._grants: dict[bytes, s.Grant] = {}  # by the text of tokens that were valid
        self.kept_its_log = False
        mirror.on_command.append(self._forget_grants)

    def _forget_grants(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.RemoveToken | c.Restored):
            self._grants.clear()

    def grant(self, token: bytes) -> s.Grant | None:
        if grant := self._grants.get(token):
            return grant
        known = self.state.tokens.get(hashlib.sha256(token).digest())
        # A replay passes through every token that there ever was. A node that only waits for a majority may go by
        # what it last knew, so that it can still be asked what is wrong.
        if not self.mirror.booted and not (known and self.kept_its_log):
            raise Unavailable("this node is starting")
        return self._grants.setdefault(token, self._describe(known)) if known else None

    def _describe(self, token: Token) -> s.Grant:
        tenant = self.sealer.open_name(token.sealed_tenant) if token.sealed_tenant else None
        return s.Grant(token.id, cast(s.Role, token.role), tenant)

    async def create_token(self, grant: s.Grant, request: s.NewToken) -> s.IssuedToken:
        issued = s.IssuedToken(f"tok-{secrets.token_hex(6)}", f"efface-{secrets.token_urlsafe(32)}")
        sealed = self.sealer.seal_name(request.tenant) if request.tenant else None
        await self.decide(
            c.AddToken(issued.id, hashlib.sha256(issued.token.encode()).digest(), request.role, sealed, grant.id)
        )
        return issued

    def list_tokens(self, grant: s.Grant) -> s.Tokens:
        tokens = map(self._describe, self.state.tokens.values())
        return s.Tokens([token for token in tokens if grant.tenant in (None, token.tenant)])

    async def revoke_token(self, grant: s.Grant, token_id: str) -> s.Empty:
        def exists() -> bool:
            return any(token.id == token_id for token in self.list_tokens(grant).tokens)

        if not exists() and (grant.tenant or token_id not in self.state.removed_tokens):
            raise not_found("token")
        await self.decide(c.RemoveToken(token_id, grant.id))
        if exists():
            raise Refused(409, "last_admin", "this is the last admin token; create another first")
        return s.Empty()
