"""Tells whether a node's ports are free, and reserves blocks of them for throw-away clusters."""

import random
import socket

from efface.base.config.settings import MAX_STORES, NODE_PORTS, ROLE_PORTS, ConfigError

USED_PORTS = ROLE_PORTS["store"] + MAX_STORES
THROW_AWAY_BLOCKS = range(10_000, 20_000, NODE_PORTS)  # below the range from which the kernel picks source ports


def obstacle(host: str, first_port: int) -> str | None:
    """Why a node could not listen here, if it could not."""
    port = first_port
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        for port in range(first_port, first_port + USED_PORTS):
            with socket.socket(family) as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind((address[0], port))
    except OSError as error:
        return f"cannot listen on {host}:{port}: {error.strerror}"
    return None


def reserve_block() -> tuple[int, socket.socket]:
    """Returns the first of a node's loopback ports, and a socket on its last that keeps other callers off them."""
    for first_port in random.SystemRandom().sample(THROW_AWAY_BLOCKS, len(THROW_AWAY_BLOCKS)):
        marker = socket.socket()
        try:
            marker.bind(("127.0.0.1", first_port + NODE_PORTS - 1))
        except OSError:
            marker.close()
            continue
        if obstacle("127.0.0.1", first_port) is None:
            return first_port, marker
        marker.close()
    raise ConfigError(f"no {NODE_PORTS} ports in a row are free from {THROW_AWAY_BLOCKS.start} up")
