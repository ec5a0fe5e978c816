"""Faults on a schedule. Each strikes under load, so its victim is in the middle of commits."""

import signal
import time
from collections import Counter

from .processes import say, sleep_until

OUTAGE_S = 10
FAULT_PERIOD_S = 60


class Faults:
    """Strikes a cluster and the last of the benchmark's parts, and records when."""

    def __init__(self, cluster, parts, start, seconds):
        self.cluster, self.part, self.start, self.seconds = cluster, parts[-1], start, seconds
        self.struck, self.record = Counter(), []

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

    def kill(self, processes, outage):
        for process in processes:
            process.kill()
            self.note(f"kill -9 {process.name}")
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
        self.kill([self.part], min(OUTAGE_S, 0.15 * self.seconds))

    def faulty(self):
        """A leader a minute: killed, cut off and paused in turn. Every other time a compute node goes with it."""
        for turn, second in enumerate(range(FAULT_PERIOD_S // 3, int(self.seconds) - 2 * OUTAGE_S, FAULT_PERIOD_S)):
            sleep_until(self.start + second)
            self.cluster.await_health()
            node = self.leader_at(second)
            victims = [self.cluster.nodes[node]] + [self.part] * (turn % 2 == 0)
            if turn % 3 == 0:
                self.kill(victims, OUTAGE_S)
            elif turn % 3 == 1:
                self.cut(node)
            else:
                self.pause(victims)
