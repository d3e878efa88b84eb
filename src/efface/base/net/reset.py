"""Giving a connection up. After an ordinary close the kernel goes on sending what it holds, for minutes if need be."""

import contextlib
import socket
import struct


def reset_on_close(stream: socket.socket) -> None:
    """So that a write which has been made again elsewhere cannot arrive after a later one."""
    with contextlib.suppress(OSError):
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
