"""Real clusters. ../check puts `holdfast`, `freight` and the C++ library where these tests find them."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

import holdfast


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.file = folder / "holdfast-local/cluster.toml"

    def run(self, *command):
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    @contextlib.contextmanager
    def running(self, *command):
        """The process dies with the block, or with this process."""
        tied = ["setpriv", "--pdeathsig", "KILL", *command]
        with subprocess.Popen(tied, cwd=self.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
            try:
                yield child
            finally:
                child.kill()

    def is_healthy(self):
        status = subprocess.run(["holdfast", "status", "--json", "--cluster", self.file], capture_output=True)
        return status.returncode == 0 and json.loads(status.stdout)["healthy"]

    def signal(self, node, number):
        os.kill(int(self.file.with_name(f"node{node}.pid").read_text()), number)

    @contextlib.contextmanager
    def paused(self):
        try:
            for node in range(3):
                self.signal(node, signal.SIGSTOP)
            wait_until(self.is_stopped)
            yield
        finally:
            for node in range(3):
                self.signal(node, signal.SIGCONT)

    def is_stopped(self):
        pids = [int(file.read_text()) for file in self.file.parent.glob("node*.pid")]
        threads = [thread for pid in pids for thread in Path(f"/proc/{pid}/task").glob("*/stat")]
        return all(") T " in thread.read_text() for thread in threads)


def new_cluster():
    with tempfile.TemporaryDirectory(prefix="holdfast-python-") as folder:
        cluster = Cluster(Path(folder))
        with cluster.running("holdfast", "up") as up:
            wait_until(cluster.is_healthy)
            yield cluster
            up.terminate()
            up.wait()


cluster = pytest.fixture(new_cluster, scope="session", name="cluster")
own_cluster = pytest.fixture(new_cluster, name="own_cluster")


def attach(cluster):
    space = holdfast.attach(cluster.file)
    space.timeout = 120
    return space


@pytest.fixture
def space(cluster):
    with attach(cluster) as space:
        yield space


@pytest.fixture
def name(request):
    """A root's name that no other test uses."""
    return request.node.name
