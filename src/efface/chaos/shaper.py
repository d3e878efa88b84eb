"""Delays, drops and rations packets, in a process of its own. Unlike netem, it needs no kernel module but tun.

Packets are routed into its tun device, and it sends them on through the device that they would have taken.
It ends, and the tun device with it, when its standard input closes.
"""

import fcntl
import os
import random
import select
import socket
import struct
import sys
import time
from collections import deque

import msgspec

_SET_TUN, _BARE_IP = 0x400454CA, 0x1001
_QUEUE_S = 0.2  # a link that is further behind drops packets
_READS_A_TURN = 64
_IP_VERSION = 4


class Shape(msgspec.Struct, frozen=True):
    delay_s: float = 0.0
    loss: float = 0.0
    bytes_per_s: float = 1e12
    flap_s: float = 0.0  # down for this long, then up for as long, and so on


def main(name: str, shape: Shape, devices: dict[str, str]) -> None:
    """`devices` has the way out to each address."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, _SET_TUN, struct.pack("16sH22x", name.encode(), _BARE_IP))
    ways = {socket.inet_aton(host): (_raw_socket(device), (host, 0)) for host, device in devices.items()}
    print("ready", flush=True)
    queue: deque[tuple[float, bytes]] = deque()
    began_s = free_s = time.monotonic()
    while sys.stdin not in (ready := select.select([tun, sys.stdin], [], [], _wait_s(queue))[0]):
        now_s = time.monotonic()
        is_down = shape.flap_s and (now_s - began_s) // shape.flap_s % 2 == 0
        for _ in range(_READS_A_TURN if ready else 0):
            try:
                packet = os.read(tun, 1 << 16)
            except BlockingIOError:
                break
            if not is_down and random.random() >= shape.loss and free_s < now_s + _QUEUE_S:
                free_s = max(free_s, now_s) + len(packet) / shape.bytes_per_s
                queue.append((free_s + shape.delay_s, packet))
        while queue and queue[0][0] <= now_s:
            packet = queue.popleft()[1]
            if packet[0] >> 4 == _IP_VERSION and (way := ways.get(packet[16:20])):
                try:
                    way[0].sendto(packet, way[1])
                except OSError:  # as on any link, it is lost
                    continue


def _wait_s(queue: deque[tuple[float, bytes]]) -> float | None:
    return max(0.0, queue[0][0] - time.monotonic()) if queue else None


def _raw_socket(device: str) -> socket.socket:
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    raw.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device.encode())
    return raw


if __name__ == "__main__":
    main(*msgspec.json.decode(sys.argv[1], type=tuple[str, Shape, dict[str, str]]))
