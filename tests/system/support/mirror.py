"""A switch's mirror port, as a program: mirror.py DURATION_S SESSION...

A session is INTERFACE:IN_VLAN:OUT_VLAN:TRUNK[,TRUNK]. It copies the frames of INTERFACE, tagged by
direction, to one of the trunks, which it chooses by a hash of the addresses as a LAG does.
"""

import contextlib
import select
import socket
import sys
import time

ETH_P_ALL = 3
SO_RCVBUFFORCE = 33


def open_interface(name, protocol=0):
    endpoint = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    endpoint.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    endpoint.bind((name, protocol))
    return endpoint


def copy_frames(source, tags, trunks):
    with contextlib.suppress(BlockingIOError):
        for _ in range(256):
            frame, address = source.recvfrom(256)
            tag = tags[address[2] == socket.PACKET_OUTGOING]
            trunks[sum(frame[26:34]) % len(trunks)].send(frame[:12] + tag + frame[12:])


def main(duration_s, *arguments):
    sessions = {}
    for argument in arguments:
        interface, *vlans, trunks = argument.split(":")
        tags = [b"\x81\x00" + int(vlan).to_bytes(2) for vlan in vlans]
        sessions[open_interface(interface, ETH_P_ALL)] = (
            tags,
            [open_interface(name) for name in trunks.split(",")],
        )
    deadline = time.monotonic() + float(duration_s)
    while time.monotonic() < deadline:
        for source in select.select(list(sessions), [], [], 1)[0]:
            copy_frames(source, *sessions[source])


if __name__ == "__main__":
    main(*sys.argv[1:])
