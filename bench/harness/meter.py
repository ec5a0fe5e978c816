"""What all processes together cost while the benchmark measures."""

import json
import os
import sys
from collections import Counter
from pathlib import Path

from .processes import sleep_until


def disk_flushes(directory):
    """The cache flushes of the whole device, whoever asked for them. 0 if it has no cache or does not say."""
    device = os.stat(directory).st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    numbers = stat.read_text().split() if stat.exists() else []
    return int(numbers[15]) if len(numbers) > 15 else 0


class Meter:
    """Takes its first reading at the unix time `start`."""

    def __init__(self, workshop, network, start):
        self.workshop, self.network, self.start = workshop, network, start
        sleep_until(start)
        self.before = self.reading()

    def reading(self):
        flushes = Counter(flushes=disk_flushes(self.workshop.directory))
        return sum((process.cost() for process in self.workshop.processes), flushes + self.network.sent())

    def stop_after(self, seconds):
        sleep_until(self.start + seconds)
        self.used = self.reading() - self.before

    def report_of(self, benchmark):
        """Waits for the benchmark's report, and adds the costs."""
        benchmark.child.wait()
        lines = benchmark.output.read_text().splitlines()
        if not lines:
            sys.exit(f"{benchmark.name} failed")
        report = json.loads(lines[-1])
        sections = max(1, report["sections"])
        report["per_section"] = {name: round(used / sections, 3) for name, used in sorted(self.used.items())}
        return report
