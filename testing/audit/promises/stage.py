"""A cluster under the client's load, on the audit's machines, and the faults that can strike it."""

import math
import os
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from time import monotonic_ns as now
from time import sleep
from typing import Any

sys.path.append(str(Path(__file__).parents[1]))

from lab import Cluster, Lab, Miss, kill, pause
from record import SECOND

__all__ = ["SEATS", "Miss", "Nodes", "Process", "Stage"]

SEATS = 4
Process = subprocess.Popen[str]


class Nodes(Cluster):  # type: ignore[misc]
    """A cluster whose nodes get further flags, and whose replays can be held."""

    def __init__(self, lab: Lab, tools: Path, name: str, nodes: int, homes: int, flags: Sequence[str] = ()) -> None:
        self.tools, self.flags = tools, flags
        super().__init__(lab, name, nodes, homes, "--replicas", min(nodes, 3))

    def hold_file(self, node: int) -> Path:
        return Path(self.folder, f"hold{node}")

    def start(self, *nodes: int) -> None:
        for node in nodes:
            line = ["node", "--cluster", self.file, "--id", node, "--dir", self.directory(node), *self.flags]
            env = {"LD_PRELOAD": str(self.tools / "hold_replay.so"), "HOLD_REPLAY": str(self.hold_file(node))}
            log = f"{self.folder.name}/node{node}"
            self.nodes[node] = self.lab.start(self.machines[node], log, [self.lab.build / "holdfast", *line], env)

    def workers(self) -> list[int]:
        """The ids of the nodes' children, which do their shares of backups and restores."""
        found = []
        for process in self.nodes.values():
            for children in Path(f"/proc/{process.pid}/task").glob("*/children"):
                try:
                    found += [int(pid) for pid in children.read_text().split()]
                except OSError:
                    continue  # The thread has just ended.
        return found

    def discard(self) -> None:
        self.kill(*self.nodes)
        for node in range(len(self.machines)):
            shutil.rmtree(self.directory(node))


class Stage:
    def __init__(self, folder: Path, build: Path, tools: Path, seed: int) -> None:
        self.lab, self.tools, self.rng = Lab(folder, build), tools, random.Random(seed)
        self.programs: dict[int, Any] = {}
        # Each backup's name, its arguments for `restore`, when it began and ended, and the space's size.
        self.backups: list[tuple[str, list[object], int, int, str | None]] = []
        self.grown_to: str | None = None
        self.role = "work"

    def begin(self, nodes: int, mib: int, flags: Sequence[str] = (), callers: int = 50, think_ms: int = 100) -> None:
        self.cluster = Nodes(self.lab, self.tools, "cluster", nodes, 2 * nodes, flags)
        self.machines = [self.lab.new_machine() for _ in range(SEATS)]
        self.calls = callers, think_ms
        self.alone(self.cluster, "create", mib)
        with self.fault("no fault: the start", single=False):
            for seat in range(SEATS):
                self.start_program(seat)

    def client(self, machine: int | None, cluster: Nodes, *role: object) -> Any:
        number = next(self.lab.programs)
        line = [self.tools / "client", cluster.file, self.lab.folder, number, *role]
        process = self.lab.start(machine, f"program{number}", line, {"HOLDFAST_LOG_SLOW_MS": "1500"})
        process.number = number
        return process

    def alone(self, cluster: Nodes, *role: object) -> int:
        program = self.client(None, cluster, *role)
        if not self.lab.finish(program, f"program {program.number}")[0]:
            raise Miss("recovers", f"program {program.number} could not {role[0]} on the healthy {cluster.folder.name}")
        return int(program.number)

    def start_program(self, seat: int) -> None:
        role = [self.role, seat, self.rng.getrandbits(60), *self.calls]
        self.programs[seat] = self.client(self.machines[seat], self.cluster, *role)

    def kill_program(self, seat: int) -> None:
        program = self.programs.pop(seat)
        kill(program)
        self.lab.note("killed", program=program.number, at=now(), for_good=True)

    def figure(self, name: str, value: float) -> None:
        self.lab.note("figure", name=name, value=int(value))

    def goes_on(self) -> None:
        """Waits until each program has had a write confirmed, and the barrier has been passed."""
        paths = {program: self.lab.folder / f"{program.number}.record" for program in self.programs.values()}
        sizes = {program: path.stat().st_size if path.exists() else 0 for program, path in paths.items()}

        def works(program: Any) -> bool:
            if program.poll() is not None:
                raise Miss("no-crash", f"program {program.number} exited with {program.returncode}")
            if not paths[program].exists():
                return False
            with paths[program].open("rb") as record:
                record.seek(sizes[program])
                news = record.read()
            has_passed = self.role == "map" or news.count(b'"marks"') > news.count(b'"marks":[]')
            return b'"had"' in news and b'"ran_in"' in news and has_passed

        self.cluster.until("every program goes on", lambda: all(map(works, paths)))

    @contextmanager
    def fault(self, text: str, single: bool = True, victims: Sequence[int] = ()) -> Iterator[None]:
        """The body strikes, and undoes the cause. It lasts until the cluster is healthy and all programs work."""
        self.lab.say(text)
        began, numbers = now(), [self.programs[seat].number for seat in victims]
        try:
            yield
            self.cluster.healthy()
            self.goes_on()
            sleep(0.5)
        finally:
            self.lab.note("fault", text=text, single=single, victims=numbers, began=began, ended=now())
        sleep(self.rng.uniform(0, 0.5))

    def any_node(self, but: int | None = None) -> int:
        return int(self.rng.choice([node for node in sorted(self.cluster.nodes) if node != but]))

    def root_leader(self) -> int:
        leader = self.cluster.status()["root"]["leader"]
        return self.any_node() if leader is None else int(leader)

    def executor(self) -> int:
        """The seat of the program that has lately run most calls."""
        with (self.lab.folder / f"{self.programs[0].number}.record").open("rb") as record:
            record.seek(max(0, record.seek(0, os.SEEK_END) - 200_000))
            latest = record.read()
        return max(self.programs, key=lambda seat: latest.count(b'"ran_in":%d,' % self.programs[seat].number))

    def strike_node(self, how: str, node: int, whom: str = "node") -> None:
        with self.fault(f"{how} {whom} {node}"):
            if how == "pause":
                pause(self.cluster.nodes[node], 4)
            elif how == "cut":
                self.lab.cut(4, self.cluster.machines[node])
            else:
                self.cluster.kill(node)
                if how == "empty":
                    shutil.rmtree(self.cluster.directory(node))
                sleep(self.rng.choice([0, 1, 3]))
                self.cluster.start(node)

    def strike_program(self, how: str, seat: int, whom: str = "program") -> None:
        program = self.programs[seat]
        with self.fault(f"{how} {whom} {program.number}", victims=[seat]):
            if how == "kill":
                self.kill_program(seat)
                self.start_program(seat)
                sleep(4)
                return
            self.lab.note("killed", program=program.number, at=now(), for_good=False)
            if how == "pause":
                pause(program, 10)
            else:
                self.lab.cut(6, self.machines[seat])

    def copy_disk(self, node: int) -> Path:
        """Of a node that is down."""
        return Path(shutil.copytree(self.cluster.directory(node), self.cluster.folder / f"old{node}"))

    def put_back(self, node: int, copy: Path) -> None:
        for path in self.cluster.directory(node).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        shutil.copytree(copy, self.cluster.directory(node), dirs_exist_ok=True)
        shutil.rmtree(copy)

    def old_disk(self, node: int) -> None:
        with self.fault(f"kill node {node}, and copy its disk"):
            self.cluster.kill(node)
            copy = self.copy_disk(node)
            self.cluster.start(node)
        with self.fault(f"kill node {node}, which comes back with that old disk"):
            self.cluster.kill(node)
            self.put_back(node, copy)
            self.cluster.start(node)

    @staticmethod
    def restart(cluster: Nodes, *nodes: int) -> None:
        cluster.kill(*nodes)
        cluster.start(*nodes)

    def kill_all_nodes(self) -> None:
        with self.fault("kill every node", single=False):
            self.restart(self.cluster, *self.cluster.nodes)

    def finish(self) -> None:
        """Kills the programs in mid-commit, and reads what they have left once it must have been settled."""
        self.lab.note("fault", text="the end", single=False, victims=[], began=now(), ended=math.inf)
        for seat in range(SEATS):
            self.kill_program(seat)
        sleep(5)
        began = now()
        number = self.alone(self.cluster, "inspect")
        self.lab.note("moment", program=number, name="the final view", final=True, began=began, ended=now())
        self.figure("seconds of load", (began - self.lab.started) / SECOND)
