"""A node's folder alone signs no certificate, since its key for certificates needs a secret that the keepers have."""

import asyncio
import contextlib
import time

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import asdict, replace

from efface.api import schemas as s
from efface.api.recovery import OpenedKey
from efface.base.config import authority
from efface.base.config.trust import Charter, Trust
from efface.base.errors import Refused, Unavailable
from efface.cluster.control.model import certificate_secret_of
from efface.proof import check
from efface.proof.documents import Certificate, Inclusion, Signed
from efface.proof.receipt import Signer
from tests.set_up import need
from tests.simulation.access.test_audit_key import lose_shares, restart
from tests.simulation.plain import record
from tests.simulation.schedule import simulate
from tests.simulation.scripted import Tenant, reach, simulated
from tests.simulation.world import Shape, World, seed_of


def signed_by(config, document, secret=None):
    """With the node's own key, or with the key that this secret gives."""
    name, admission = config.me.name, config.admissions[config.me.name]
    admission = admission if secret is not None else replace(admission, certificate_key=b"")
    signer = Signer(config.cluster_id, name, config.node_signing_key, lambda: admission, lambda _: b"", lambda: secret)
    own = {field: value for field, value in asdict(document).items() if field not in Signed.__struct_fields__}
    return signer.sign(type(document), **own)


def verifies(certificate, key, earlier_keys=()):
    charter = Charter(earlier_keys=earlier_keys, written_ms=int(time.time() * 1000))
    with contextlib.suppress(check.Invalid):
        check.check(msgspec.convert(msgspec.to_builtins(certificate), Certificate), Trust(public(key), charter))
        return True
    return False


def public(key):
    return key.public_key().public_bytes_raw()


def new_keys(world, key):
    seeds = {name: machine.config.node_signing_key for name, machine in world.machines.items()}
    admissions = authority.endorse(key, world.config.cluster_id, seeds, len(seeds))
    described = authority.describe(key, world.config.recovery_public_key, (public(world.signing_key),))
    return s.NewKeys(described, admissions, {}, authority.certificate_secret(key))


@pytest.mark.parametrize("are_dead", [False, True])
@simulated(nodes=5, evict_after_s=5.0)
async def test_what_two_former_nodes_of_five_sign_does_not_verify_under_an_earlier_key_file(shop, are_dead):
    world, former = shop.world, ["n4", "n5"]
    await shop.store(record("a", "text", who="ada"))
    true = msgspec.convert(await shop.certificate(await shop.erase("ada")), Certificate)
    need(verifies(true, world.signing_key), "a true certificate to verify")
    await shop.settle()
    shop.lose(*former if are_dead else ())
    for name in former:
        await shop.through("n1").ask("remove_node", id=name)
        await reach("a node to be withdrawn", lambda name=name: name in world.etcd.state.admissions.withdrawn)
    folders = [world.machines[name].config for name in former]

    def forged(secret):
        false = replace(true, erasure="00" * 16)
        head = replace(true.log.head, size=1, root=check.claimed_leaf(false).hex())
        first, second = (signed_by(folder, head, secret) for folder in folders)
        false = replace(false, log=Inclusion(index=0, path=[], head=first, cosigned=[second]))
        return signed_by(folders[0], false, secret)

    need(verifies(forged(authority.certificate_secret(world.signing_key)), world.signing_key), "the secret to sign")
    in_folders = [each for folder in folders for each in asdict(folder).values() if isinstance(each, bytes)]
    assert not any(verifies(forged(each), world.signing_key) for each in (None, world.config.audit_key, *in_folders))


@pytest.mark.parametrize("after_s", [0, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5])
@simulated()
async def test_an_erasure_is_certified_though_the_keys_change_under_it(shop, after_s):
    world, key = shop.world, Ed25519PrivateKey.from_private_bytes(b"k" * 32)
    await shop.store(record("a", "text", who="ada"), record("b", "text", who="ben"))
    await shop.snapshot()
    erasure = await shop.erase("ada")
    await asyncio.sleep(after_s)
    await shop.ask("rotate_keys", new_keys(world, key))
    if not after_s:
        restart(shop, "n1", "n2", "n3")
    assert verifies(await shop.certificate(erasure), key, (public(world.signing_key),))
    await shop.settle()
    assert not world.etcd.state.living(certificate_secret_of(public(world.signing_key)))
    assert not any(machine.config.certificate_secret for machine in world.machines.values())


@simulated()
async def test_a_node_that_was_away_during_a_change_of_keys_signs_afterwards(shop):
    world, key = shop.world, Ed25519PrivateKey.from_private_bytes(b"k" * 32)
    await shop.store(record("a", "text", who="ada"))
    world.machines["n3"].kill()
    await shop.ask("rotate_keys", new_keys(world, key))
    world.machines["n3"].start()
    assert verifies(await shop.through("n3").certificate(await shop.erase("ada")), key)


@pytest.mark.parametrize("secret", [b"", bytes(32)])
@simulated()
async def test_new_keys_are_refused_without_their_secret(shop, secret):
    request = new_keys(shop.world, Ed25519PrivateKey.from_private_bytes(b"k" * 32))
    with pytest.raises(Refused, match="certificate_secret"):
        await shop.ask("rotate_keys", replace(request, certificate_secret=secret))


@simulated()
async def test_the_recovery_key_gives_back_a_secret_that_no_node_has(shop):
    world, key = shop.world, Ed25519PrivateKey.from_private_bytes(b"k" * 32)
    await shop.store(record("a", "text", who="ada"))
    await shop.ask("rotate_keys", new_keys(world, key))
    await shop.certificate(erasure := await shop.erase("ada"))
    lose_shares(shop, "n1", "n2", "n3", secret=certificate_secret_of(public(key)))
    restart(shop, "n1", "n2", "n3")
    assert await shop.erase("ada") == erasure
    with pytest.raises(Unavailable):
        await shop.once("certificate", id=erasure)
    sealed = bytes.fromhex((await shop.ask("sealed_key")).signing_key)
    secret = authority.certificate_secret(authority.unseal(sealed, world.recovery_key))
    await shop.ask("take_key", OpenedKey(secret.hex()))
    assert verifies(await shop.certificate(erasure), key)


def founded_with_encryption():
    """As when `encrypt` is turned off in each node.toml between `efface init` and the first start."""
    add_machine, endorse = World.add_machine, authority.endorse

    def with_secret(world, member):
        machine = add_machine(world, member)
        machine.config = replace(machine.config, certificate_secret=authority.certificate_secret(world.signing_key))
        return machine

    World.add_machine = with_secret
    authority.endorse = lambda *arguments, **_: endorse(*arguments)


def test_nodes_certify_though_encryption_was_turned_off_before_their_first_start():
    async def script(clients):
        await (shop := Tenant(clients)).store(record("a", "text", who="ada"))
        assert verifies(await shop.certificate(await shop.erase("ada")), shop.world.signing_key)

    assert simulate(0, script, Shape(shards=1, encrypt=False), founded_with_encryption).failure is None


@simulated(encrypt=False)
async def test_a_cluster_with_no_keepers_takes_no_key_that_needs_them(shop):
    world, member = shop.world, shop.world.member(4)
    with pytest.raises(Refused, match="encrypt = false"):
        await shop.ask("rotate_keys", new_keys(world, Ed25519PrivateKey.from_private_bytes(b"k" * 32)))
    admissions = authority.endorse(world.signing_key, world.config.cluster_id, {member.name: seed_of(member)}, 4)
    with pytest.raises(Refused, match="encrypt = false"):
        await shop.ask("add_node", replace(world.new_node(member), admission=admissions[member.name]))
