"""Faults on a schedule. Each strikes under load, so its victim is in the middle of commits."""

import signal
import subprocess
import time
from collections import Counter

from .linked import EXECUTOR_THREAD, busiest_executor, executor_ticks_command
from .processes import say, sleep_until

OUTAGE_S = 10
FAULT_PERIOD_S = 60
ROTATION_PERIOD_S = 3


class Faults:
    """Strikes a cluster and the benchmark's parts, and records when."""

    def __init__(self, cluster, parts, start, seconds):
        self.cluster, self.parts, self.start, self.seconds = cluster, parts, start, seconds
        self.struck, self.record, self.executors_killed = Counter(), [], 0

    def note(self, what):
        self.record.append({"at_s": round(time.time() - self.start, 2), "what": what})
        say(f"{self.record[-1]['at_s']:7.1f} s  {what}")

    def leader_at(self, second):
        """Waits for `second`, and returns the node that leads most homes among those struck least."""
        sleep_until(self.start + second)
        leads = Counter(node for node in self.cluster.leaders() if node is not None)
        node = min(leads, key=lambda node: (self.struck[node], -leads[node]))
        self.struck[node] += 1
        return node

    def compute_node(self):
        """The part with the busiest executor or, if none has an executor, the last."""
        def sample():
            return [subprocess.getoutput(executor_ticks_command(part.child.pid)) for part in self.parts]
        index = busiest_executor(sample)
        if index is None:
            return self.parts[-1]
        say(f"{self.parts[index].name} has the busiest executor")
        return self.parts[index]

    def kill(self, processes, outage):
        for process in processes:
            was_executor = process in self.parts and process.has_thread(EXECUTOR_THREAD)
            process.kill()
            self.executors_killed += was_executor
            self.note(f"kill -9 {process.name}" + ", an executor" * was_executor)
        time.sleep(outage)
        for process in processes:
            process.start()
            self.note(f"restart {process.name}")

    def pause(self, processes):
        for number, verb, wait in (signal.SIGSTOP, "pause", OUTAGE_S), (signal.SIGCONT, "resume", 0):
            for process in processes:
                process.child.send_signal(number)
                self.note(f"{verb} {process.name}")
            time.sleep(wait)

    def cut(self, node):
        self.cluster.network.cut(node)
        self.note(f"cut off node{node}")
        time.sleep(OUTAGE_S)
        self.cluster.network.mend(node)
        self.note(f"reconnect node{node}")

    def none(self):
        pass

    def kills(self):
        """A leader, and then a compute node."""
        self.kill([self.cluster.nodes[self.leader_at(0.2 * self.seconds)]], min(OUTAGE_S, 0.2 * self.seconds))
        sleep_until(self.start + 0.6 * self.seconds)
        self.kill([self.compute_node()], min(OUTAGE_S, 0.15 * self.seconds))

    def executor(self):
        """The busiest executor's process, and nothing else."""
        sleep_until(self.start + 0.4 * self.seconds)
        self.kill([self.compute_node()], min(OUTAGE_S, 0.3 * self.seconds))

    def rotations(self) -> None:
        """Every process shares the operator's file, so each takes a new key and replaces all its links."""
        for second in range(ROTATION_PERIOD_S, int(self.seconds) - ROTATION_PERIOD_S, ROTATION_PERIOD_S):
            sleep_until(self.start + second)
            for step in [], ["--finish"]:
                subprocess.run([self.cluster.binary, "rotate", *step, "--cluster", self.cluster.file],
                               check=True, stdout=subprocess.DEVNULL)
            self.note("rotate the keys")

    def faulty(self):
        """A leader a minute: killed, cut off and paused in turn. Every other time a compute node goes with it."""
        for turn, second in enumerate(range(FAULT_PERIOD_S // 3, int(self.seconds) - 2 * OUTAGE_S, FAULT_PERIOD_S)):
            sleep_until(self.start + second)
            self.cluster.await_health()
            node = self.leader_at(second)
            victims = [self.cluster.nodes[node]] + ([self.compute_node()] if turn % 2 == 0 else [])
            if turn % 3 == 0:
                self.kill(victims, OUTAGE_S)
            elif turn % 3 == 1:
                self.cut(node)
            else:
                self.pause(victims)
