"""A coordinator's signer: its node's key for certificates, under the endorsement that the log holds for it."""

from collections.abc import Callable

from efface.base.config.settings import Admission
from efface.base.errors import Unavailable
from efface.cluster.control import local_log
from efface.cluster.control.follower import StateFollower
from efface.proof.receipt import Signer, shared_admission


def signer_of(follower: StateFollower, secret: Callable[[], bytes]) -> Signer:
    env, config = follower.env, follower.env.config
    entries = local_log.LocalLog(env.open_database(local_log.DATABASE))
    shared = config.cluster_signing_key and shared_admission(
        config.cluster_id, config.cluster_signing_key, config.node_signing_key
    )

    def admission() -> Admission:
        known = follower.state.admissions
        if found := known.members.get(env.node) if known.authority else shared:
            return found
        raise Unavailable("the log has not admitted this node's key")

    def link(position: int) -> bytes:
        if found := entries.link(position):
            return found
        raise Unavailable("this node lacks part of the log")

    return Signer(config.cluster_id, env.node, config.node_signing_key, admission, link, secret)
