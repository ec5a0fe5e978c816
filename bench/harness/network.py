"""Where the nodes listen, and how much they send.

A run gets a network namespace of its own if the system allows, so that the packets counted are its own.
"""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

from .processes import Workshop, free_ports, wait_for

INSIDE = "HOLDFAST_BOX_HAS_NAMESPACE"
PORTS_PER_NODE = 4


def is_in_own_namespace():
    return INSIDE in os.environ


def enter_own_namespace():
    """Starts this program again in a new network namespace. Returns whether it runs in one."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if is_in_own_namespace():
        ip("link set lo up")
        return True
    unshare = ["unshare", "--net"] + (["--map-root-user"] if os.geteuid() else [])
    if subprocess.run(" ".join(unshare) + " ip link set lo up", shell=True, capture_output=True).returncode:
        return False
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, INSIDE: "1"})


def ip(words, prefix=()):
    subprocess.run([*prefix, "ip", *words.split()], check=True)


def sent_by(pid, interface):
    lines = Path(f"/proc/{pid}/net/dev").read_text().splitlines()
    numbers = next(line for line in lines if line.strip().startswith(interface + ":")).split(":")[1].split()
    return Counter(bytes_sent=int(numbers[8]), packets=int(numbers[9]))


class Loopback:
    def __init__(self, nodes):
        first = free_ports(nodes * PORTS_PER_NODE)
        self.addresses = [f"127.0.0.1:{first + node * PORTS_PER_NODE}" for node in range(nodes)]

    def prefix(self, node):
        return []

    def sent(self):
        return sent_by("self", "lo")


class Namespaces:
    """Each node in a namespace of its own, which a subclass gives a device `eth0`. Only inside our own namespace."""

    def __init__(self, nodes: int, workshop: Workshop) -> None:
        self.addresses = [f"192.168.0.{node + 1}:7000" for node in range(nodes)]
        hold = ["unshare", "--net", "sleep", "infinity"]
        self.holders = [workshop.start(f"namespace{node}", hold).child.pid for node in range(nodes)]
        ours = os.readlink("/proc/self/ns/net")
        wait_for("the namespaces", 10, lambda: all(os.readlink(f"/proc/{pid}/ns/net") != ours for pid in self.holders))

    def prefix(self, node: int) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.holders[node])]

    def bring_up(self, node: int) -> None:
        for words in f"address add 192.168.0.{node + 1}/24 dev eth0", "link set eth0 up", "link set lo up":
            ip(words, self.prefix(node))


class Bridge(Namespaces):
    """A node can be cut off silently."""

    def __init__(self, nodes, workshop):
        super().__init__(nodes, workshop)
        ip("link add bridge0 mtu 65000 type bridge")
        ip("address add 192.168.0.254/24 dev bridge0")
        ip("link set bridge0 up")
        for node, pid in enumerate(self.holders):
            ip(f"link add port{node} mtu 65000 type veth peer name eth0 mtu 65000 netns {pid}")
            ip(f"link set port{node} up master bridge0")
            self.bring_up(node)

    def sent(self):
        return sum((sent_by(pid, "eth0") for pid in self.holders), sent_by("self", "bridge0"))

    def cut(self, node):
        ip(f"link set port{node} nomaster")

    def mend(self, node):
        ip(f"link set port{node} master bridge0")
