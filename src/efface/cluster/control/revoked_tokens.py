"""The ids of revoked tokens, which the cluster state keeps only while a repeat could bring one back.

No proposal lands after its deadline (proposals.py), and no restore takes an `AddToken` over from a fork (rescue.py).
"""

from efface.cluster.control.fields import StateFields

GENERATION = 10_000  # an id is kept for at least so many later revocations, and so many entries


def recovered_id(token_hash: bytes) -> str:
    """Of a token that the recovery key has admitted."""
    return f"tok-{token_hash.hex()[:12]}"


def add(state: StateFields, token_id: str, token_hash: bytes) -> None:
    if min(len(state.removed_tokens), state.position - state.tokens_aged_at) >= GENERATION:
        state.earlier_removed_tokens, state.removed_tokens = state.removed_tokens, set()
        state.tokens_aged_at = state.position
    state.removed_tokens.add(token_id)
    if token_id == recovered_id(token_hash):  # its proof can be sent again for as long as the node runs
        state.spent_recoveries.add(token_id)


def has(state: StateFields, token_id: str) -> bool:
    return any(token_id in ids for ids in (state.removed_tokens, state.earlier_removed_tokens, state.spent_recoveries))
