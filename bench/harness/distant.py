"""A network with the delays of real machines, on one machine."""

import socket
import subprocess
from collections import Counter
from pathlib import Path

from .network import Namespaces, ip, sent_by
from .processes import Workshop, wait_for

LINK = "mtu 60000 txqueuelen 20000"


class Distant(Namespaces):
    """Each packet between two namespaces takes a random time within `hop_ms`. Ours has the last address."""

    def __init__(self, nodes: int, workshop: Workshop, hop_ms: list[float]) -> None:
        super().__init__(nodes, workshop)
        program, ours = workshop.directory / "delay", f"port{nodes}"
        subprocess.run(["g++", "-O2", "-pthread", Path(__file__).with_name("delay.cpp"), "-o", program], check=True)
        devices = [f"port{node}" for node in range(nodes + 1)]
        workshop.start("delay", [program, *(round(ms * 1000) for ms in sorted(hop_ms)), *devices])
        wait_for("the devices", 10, lambda: any(name == ours for _, name in socket.if_nameindex()))
        for node, pid in enumerate(self.holders):
            ip(f"link set port{node} {LINK} netns {pid} name eth0")
            self.bring_up(node)
        ip(f"address add 192.168.0.{nodes + 1}/24 dev {ours}")
        ip(f"link set {ours} {LINK} up")

    def sent(self) -> Counter[str]:
        return sum((sent_by(pid, "eth0") for pid in self.holders), Counter())
