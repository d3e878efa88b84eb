"""Tokens. The log holds only their hashes."""

import hashlib
import hmac
import secrets
from collections import Counter
from typing import cast

from msgspec import UNSET

from efface.api import limits, node_proof, recovery
from efface.api import schemas as s
from efface.base.config import recovery_key
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.cluster.bundling.revocations import PATIENCE_S, IsRevoked
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Token, is_last_admin
from efface.cluster.control.revoked_tokens import recovered_id
from efface.erasure.audit import BY_RECOVERY_KEY
from efface.proof.documents import rfc3339
from efface.server.front import Front, not_found


class Access(Front):
    def __init__(self, follower: StateFollower) -> None:
        super().__init__(follower)
        self._grants: dict[bytes, s.Grant] = {}  # by the text of tokens that were valid, and never expire
        self._expiring: dict[bytes, tuple[s.Grant, int]] = {}  # the others, with their `expires_ms`
        self._by_id: dict[str, tuple[bytes, Token]] = {}  # each with its hash
        self._of_tenant: dict[bytes | None, dict[str, Token]] = {}  # so that no tenant's call reads another's tokens
        self._by_hint: dict[bytes, bytes] = {}  # their hashes
        self._issuing = Counter[bytes | None]()  # tokens on their way, by tenant
        self.kept_its_log = False
        self._index(self.state.tokens)
        follower.on_command.append(self._follow_tokens)

    def _follow_tokens(self, _: c.Entry, command: c.Command) -> None:
        tokens = self.state.tokens
        if isinstance(command, c.AddToken) and command.token_hash in tokens:
            self._index({command.token_hash: tokens[command.token_hash]})
        elif isinstance(command, c.RemoveToken) and command.id in self._by_id:
            if self._by_id[command.id][0] not in tokens:
                del self._of_tenant[self._by_id.pop(command.id)[1].sealed_tenant][command.id]
                self._grants, self._expiring = {}, {}
        elif isinstance(command, c.Found | c.Restored) or (isinstance(command, c.SetCustodian) and not command.tenants):
            self._grants, self._expiring, self._by_id, self._of_tenant = {}, {}, {}, {}
            self._index(tokens)

    def _index(self, tokens: dict[bytes, Token]) -> None:
        for token_hash, token in tokens.items():
            self._by_id[token.id] = token_hash, token
            self._by_hint[token_hash[: node_proof.HINT_BYTES]] = token_hash
            self._of_tenant.setdefault(token.sealed_tenant, {})[token.id] = token

    def grant(self, token: bytes) -> s.Grant | None:
        """Ask again for each request, or each batch of them: no entry of the log says that a token has expired."""
        if grant := self._grants.get(token):
            return grant
        if expiring := self._expiring.get(token):
            return expiring[0] if self.env.wall_ms() < expiring[1] else None
        known = self.state.tokens.get(hashlib.sha256(token).digest())
        # A replay passes through every token that there ever was. A node that only waits for a majority may go by
        # what it last knew, so that it can still be asked what is wrong.
        if not self.follower.booted and not (known and self.kept_its_log):
            raise Unavailable("this node is starting")
        if known is None:
            return None
        if known.expires_ms is None:
            self._grants[token] = self._describe(known)
        else:
            self._expiring[token] = self._describe(known), known.expires_ms
        return self.grant(token)

    def secret_for(self, hint: bytes) -> bytes | None:
        """The hash that begins so, of a token or of the recovery key."""
        if (token_hash := self._by_hint.get(hint)) in self.state.tokens:
            return token_hash
        of_key = node_proof.secret_of(self.env.config.recovery_public_key)
        return of_key if of_key.startswith(hint) else None

    async def is_revoked(self, grant: s.Grant) -> bool:
        return await self.env.net.call(Address(self.env.node, "log"), IsRevoked(grant.id), PATIENCE_S + 1)

    def _describe(self, token: Token) -> s.Grant:
        tenant = self.sealer.open_name(token.sealed_tenant) if token.sealed_tenant else None
        roles = cast(list[s.GrantedRole], [token.role, *token.other_roles])
        name, expires_ms = self.sealer.open_token_name(token.sealed_name), token.expires_ms
        expires_at = None if expires_ms is None else rfc3339(expires_ms)
        return s.Grant(token.id, roles[0], tenant, token.custodian or UNSET, roles, name, expires_at)

    def _expiry(self, grant: s.Grant, request: s.NewToken) -> int | None:
        """No token outlasts the one that made it, or an admin's expiry would mean nothing."""
        asked_ms, latest_ms = request.expires_ms, grant.expires_ms
        if asked_ms is None:
            return latest_ms
        if asked_ms <= (now_ms := self.env.wall_ms()):
            raise Refused(400, "invalid_request", f"`expires_at` has passed: it is now {rfc3339(now_ms)}")
        if latest_ms is not None and asked_ms > latest_ms:
            raise Refused(403, "forbidden", f"this token expires at {grant.expires_at}, and so must those it makes")
        return asked_ms

    async def create_token(self, grant: s.Grant, request: s.NewToken) -> s.IssuedToken:
        expires_ms, (role, *others) = self._expiry(grant, request), request.distinct_roles
        await self.refuse_if_erased(grant)
        await self.follower.bundled(self.state.position)  # or each try while it is away would leave a token to nobody
        issued = s.IssuedToken(f"tok-{secrets.token_hex(6)}", f"efface-{secrets.token_urlsafe(32)}")
        sealed = self.sealer.seal_name(request.tenant) if request.tenant else None
        if sealed and len(self._of_tenant.get(sealed, ())) + self._issuing[sealed] >= limits.TOKENS:
            raise Refused(409, "too_many_tokens", f"this tenant has {limits.TOKENS:,} tokens; revoke some first")
        self._issuing[sealed] += 1
        try:
            token_hash, name = hashlib.sha256(issued.token.encode()).digest(), self.sealer.seal_token_name(request.name)
            await self.decide(
                c.AddToken(issued.id, token_hash, role, sealed, grant.id, "", tuple(others), name, expires_ms)
            )
        finally:
            self._issuing -= Counter([sealed])
        return issued

    def challenge(self, request: recovery.NewChallenge) -> recovery.Challenge:
        sealed = recovery_key.seal_proof(self.env.config, self.env.boot_secret, bytes.fromhex(request.token_hash))
        return recovery.Challenge(self.env.node, sealed.hex())

    async def recover_token(self, request: recovery.RecoverToken) -> s.Grant:
        """The token's id follows from its hash, so that a repeat adds no other, and does not undo its revocation."""
        token_id = recovered_id(token_hash := bytes.fromhex(request.token_hash))
        if request.node != self.env.node:
            raise Refused(409, "other_node", "send the proof to the node that made the challenge")
        if not self.follower.booted:
            raise Unavailable("this node is starting")
        expected = recovery_key.proof_for(self.env.boot_secret, token_hash)
        if not hmac.compare_digest(bytes.fromhex(request.proof), expected):
            raise Refused(403, "bad_proof", "this node has sealed no such proof since it last started; begin again")
        await self.follower.bundled(self.state.position)  # as for any other token
        if token_hash in self.state.tokens:
            await self._announcer.announce(self.state.position)
        elif not self.state.is_removed(token_id):
            await self.decide(c.AddToken(token_id, token_hash, "admin", None, BY_RECOVERY_KEY))
        if token_hash not in self.state.tokens:
            raise Refused(409, "revoked", "this token has been revoked; recover with a new one")
        return self._describe(self.state.tokens[token_hash])

    def list_tokens(self, grant: s.Grant) -> s.Tokens:
        tokens = self._of_tenant.get(self.sealer.seal_name(grant.tenant), {}) if grant.tenant else self.state.tokens
        return s.Tokens(list(map(self._describe, tokens.values())))

    async def revoke_token(self, grant: s.Grant, token_id: str) -> s.Empty:
        """The reply, a repeat's too, says that no restore can bring the token back."""
        token_hash, token = self._by_id.get(token_id, (b"", None))
        if token is None or grant.tenant not in (None, self._describe(token).tenant):
            await self._announcer.announce(self.state.position)
            await self.follower.bundled(self.state.bundle.irrevocable_at)
            if grant.tenant or not self.state.is_removed(token_id):
                raise not_found("token")
            return s.Empty()
        # A refused revocation must stay out of the log, or a restore that unites two logs would carry it out.
        if not is_last_admin(self._of_tenant[token.sealed_tenant].values(), token):
            await self.decide(c.RemoveToken(token_id, grant.id, token_hash, token.sealed_tenant))
        if token_hash in self.state.tokens:
            raise Refused(409, "last_admin", "this is the last admin token that never expires; create another first")
        return s.Empty()
