"""Child processes that can be killed and restarted, never outlive this one, and keep count of what they cost."""

import contextlib
import ctypes
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PR_SET_PDEATHSIG = 1


def say(text):
    print(text, file=sys.stderr, flush=True)


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def wait_for(what, seconds, probe):
    """Returns probe()'s first result that is true."""
    give_up = time.monotonic() + seconds
    while not (result := probe()):
        if time.monotonic() > give_up:
            sys.exit(f"gave up after {seconds} s of waiting for {what}")
        time.sleep(0.05)
    return result


def free_ports(count):
    """The first of `count` consecutive free ports, below those that the kernel hands out."""
    while True:
        first = random.randrange(10_000, 30_000 - count)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first


def proc_fields(pid, name):
    """The numbers in a `name: value` file of /proc."""
    text = Path(f"/proc/{pid}/{name}").read_text()
    return {key: int(value) for key, value in re.findall(r"^(\w+):\s+(\d+)", text, re.M)}


def stat_of(pid):
    """The fields of /proc/PID/stat from the third on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def cost_of(pid):
    """What a process and the children that it has waited for have used so far."""
    cpu_us = sum(map(int, stat_of(pid)[11:15])) * 1e6 / os.sysconf("SC_CLK_TCK")
    return Counter(cpu_us=cpu_us, bytes_written=proc_fields(pid, "io")["write_bytes"])


def children_of(parent):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if int(stat_of(pid)[1]) == parent:
                yield pid


class Process:
    """Its output goes to NAME.out and NAME.log in the directory."""

    def __init__(self, directory, name, command, user=None, stop_signal=signal.SIGKILL, forks=False):
        self.name, self.command = name, [str(word) for word in command]
        self.user, self.stop_signal, self.forks = user, stop_signal, forks
        self.output, self.log = directory / f"{name}.out", directory / f"{name}.log"
        self.earlier_lives, self.this_life = Counter(), Counter()
        self.start()

    def start(self):
        self.earlier_lives += self.this_life
        self.this_life = Counter()
        prctl = ctypes.CDLL(None).prctl
        with open(self.output, "w") as output, open(self.log, "a") as log:
            self.child = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=output, stderr=log, cwd=self.log.parent,
                user=self.user, start_new_session=True,
                preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, self.stop_signal))

    def is_running(self):
        return self.child.poll() is None

    def kill(self):
        if self.is_running():
            self.cost()
            self.child.send_signal(self.stop_signal)
            self.child.wait()

    def cost(self):
        """Over all its lives, with its children if it forks."""
        if self.is_running():
            self.this_life = Counter()
            for pid in [self.child.pid, *(children_of(self.child.pid) if self.forks else [])]:
                with contextlib.suppress(OSError):
                    self.this_life += cost_of(pid)
        return self.earlier_lives + self.this_life

    def has_thread(self, name):
        for thread in Path(f"/proc/{self.child.pid}/task").glob("*/comm"):
            with contextlib.suppress(OSError):
                if thread.read_text().strip() == name:
                    return True
        return False

    def peak_memory_mib(self):
        return proc_fields(self.child.pid, "status")["VmHWM"] // 1024 if self.is_running() else None

    def measuring_from(self):
        """Waits until this benchmark says from which unix time it measures."""
        def announcement():
            if not self.is_running():
                sys.exit(f"{self.name} ended early")
            return re.search(r"from unix time ([\d.]+)", self.log.read_text())
        return float(wait_for("the benchmark to start", 3600, announcement)[1])


class Workshop:
    """A temporary directory and the processes that work in it. Leaving it ends them and removes it."""

    def __init__(self, parent, keep=False):
        Path(parent).mkdir(parents=True, exist_ok=True)
        self.directory = Path(tempfile.mkdtemp(prefix="holdfast-", dir=Path(parent).resolve()))
        self.keep, self.processes, self.afterwards = keep, [], contextlib.ExitStack()

    def start(self, name, command, **options):
        self.processes.append(Process(self.directory, name, command, **options))
        return self.processes[-1]

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        return self

    def __exit__(self, failure, *_):
        for process in reversed(self.processes):
            process.kill()
        self.afterwards.close()
        if failure not in (None, KeyboardInterrupt):
            for process in self.processes:
                for line in process.log.read_text(errors="replace").splitlines()[-6:]:
                    say(f"{process.name}: {line}")
        if self.keep:
            say(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)
