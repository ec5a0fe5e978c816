#!/usr/bin/env python3
"""Somebody on the audit's bridge who lacks the cluster file: stranger.py SEED NODE_ADDRESS... Exits 1 if it gets anywhere."""
import random
import socket
import ssl
import struct
import sys
import time
from contextlib import suppress

PLAIN_TEXT = b"audited plain text"  # In every stored value: see src/world.rs.
ALL_PROTOCOLS = 3
SO_RCVBUFFORCE = 33


def listen(nodes, seconds):
    """Returns how many bytes it heard, whether any were readable, and what was sent on each connection that began meanwhile."""
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
    # A dropped frame leaves part of a greeting, for whose rest a node rightly waits.
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    print("listening", flush=True)
    heard, is_readable, streams = 0, False, {}
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        frame = wire.recv(1 << 17)
        heard += len(frame)
        is_readable |= PLAIN_TEXT in frame
        if frame[12:15] != b"\x08\x00\x45" or frame[23] != socket.IPPROTO_TCP:
            continue
        port, to_port, sequence, _, header, flags = struct.unpack("!HHIIBB", frame[34:48])
        flow = (frame[26:30], port), (socket.inet_ntoa(frame[30:34]), to_port)
        if flow[1] in nodes and flags & 2:
            streams.setdefault(flow, (sequence + 1, bytearray()))
        elif flow in streams and sequence == (streams[flow][0] + len(streams[flow][1])) % 2**32:
            streams[flow][1].extend(frame[34 + header // 16 * 4:])
    return heard, is_readable, [(node, bytes(sent)) for (_, node), (_, sent) in streams.items() if sent]


def is_hung_up_on(node, data, seconds):
    with socket.create_connection(node, seconds) as connection:
        try:
            connection.sendall(data)
            while connection.recv(1 << 16):
                pass
        except TimeoutError:
            return False
        except OSError:
            pass
    return True


def is_told_anything_over_tls(node):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with suppress(OSError), context.wrap_socket(socket.create_connection(node, 5)) as connection:
        return bool(connection.recv(1))
    return False


def garbage(rng, captured):
    sample = bytearray(rng.choice(captured)[1][:rng.randrange(1, 2000)])
    sample[rng.randrange(len(sample))] = rng.randrange(256)
    return rng.choice([rng.randbytes(rng.choice([1, 5, 300, 70_000])), b"\x16\x03\x01\xff\xff" + rng.randbytes(500), b"\xff" * 64,
                       b"GET / HTTP/1.1\r\n\r\n", bytes(sample), bytes(sample)])


def main(seed, *addresses):
    rng = random.Random(seed)
    nodes = [(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    heard, is_readable, captured = listen(nodes, 4)
    if not captured:
        return "no connection began while it listened"
    silent = [socket.create_connection(node, 5) for node in nodes for _ in range(200)]
    accepted = sum(not is_hung_up_on(node, sent, 15) for node, sent in captured)
    told = sum(map(is_told_anything_over_tls, nodes))
    for _ in range(1500):
        is_hung_up_on(rng.choice(nodes), garbage(rng, captured), 0.005 if rng.random() < 0.9 else 0.05)
    print(f"heard {heard} bytes, {'some' if is_readable else 'none'} readable; {accepted} of {len(captured)} replays kept open; "
          f"{told} nodes spoke without the key; {len(silent)} silent connections, and 1500 of garbage")
    return bool(is_readable or accepted or told)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
