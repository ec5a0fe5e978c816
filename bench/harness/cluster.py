"""A fresh Holdfast cluster on this machine."""

import json
import subprocess
import sys

from .processes import wait_for

# It would outlast the run, in the user's home.
NO_SECOND_MARKER = ["env", "XDG_STATE_HOME=/dev/null"]


class Cluster:
    def __init__(self, workshop, binary, network, homes, replicas, init_flags=(), node_flags=()):
        self.binary, self.network, self.file = binary, network, workshop.directory / "cluster.toml"
        init = subprocess.run(
            [binary, "init", "--nodes", ",".join(network.addresses), "--homes", str(homes),
             "--replicas", str(replicas), "--space", "256GiB", "--out", self.file, *init_flags],
            capture_output=True, text=True)
        if init.returncode:
            sys.exit(init.stderr)
        self.nodes = [
            workshop.start(f"node{node}", [*network.prefix(node), *NO_SECOND_MARKER, binary, "node", "--cluster", self.file,
                                           "--id", node, "--dir", workshop.directory / self.folder_of(node), *node_flags])
            for node in range(len(network.addresses))]
        self.await_health()

    def folder_of(self, node):
        return f"node{node}"

    def status(self):
        answer = subprocess.run([self.binary, "status", "--cluster", self.file, "--json"], capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else {"healthy": False, "homes": []}

    def await_health(self):
        wait_for("a healthy cluster", 120, lambda: self.status()["healthy"])

    def leaders(self):
        return [home["leader"] for home in self.status()["homes"]]
