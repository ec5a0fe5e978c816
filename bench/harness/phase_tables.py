"""The tables of bench/phases: when the machines finished each phase, what they did in it, and where a section waits."""

import json
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from math import ceil
from pathlib import Path
from statistics import mean
from typing import Any, TypeVar

from . import slow_log
from .sampler import CORE_STATES, Counters

SHARE = re.compile(r"^(loading|verifying) this part's share: ([\d.]+) to ([\d.]+),", re.MULTILINE)
MEASURING = re.compile(r"measuring for ([\d.]+) s from unix time ([\d.]+)")
# Shares of all the cores' time, which add up to one.
USES = ("node", "program", "other", "interrupts", "disk wait", "idle", "stolen")
COLUMNS = (*USES, "loop runs", "loop waits for a core", "disk busy", "MB/s written", "MB/s sent", "packets/s")

T = TypeVar("T")


@dataclass
class Machine:
    samples: list[Counters]
    log: str

    def use(self, start: float, end: float) -> Counters:
        """By the names in COLUMNS, in percent but for the rates."""
        used: dict[str, float] = dict.fromkeys((name for sample in self.samples for name in sample), 0.0)
        for before, after in pairwise(self.samples):
            if start < after["time"] and before["time"] < end:
                for name in after.keys() & before.keys():
                    used[name] += after[name] - before[name]
        own = {kind: used.get(f"{kind} user", 0) + used.get(f"{kind} system", 0) for kind in ("node", "program")}
        other = used["user"] + used["nice"] + used["system"] - sum(own.values())
        uses = (*own.values(), other, used["irq"] + used["softirq"], used["iowait"], used["idle"], used["steal"])
        cores, seconds = sum(used[state] for state in CORE_STATES), used["time"]
        clocks = (100 * used[name] / seconds for name in ("loop runs", "loop waits for a core", "disk busy"))
        rates = (used["written"] / 1e6 / seconds, used["sent"] / 1e6 / seconds, used["packets"] / seconds)
        return dict(zip(COLUMNS, (*(100 * it / cores for it in uses), *clocks, *rates), strict=True))


@dataclass
class Phase:
    name: str
    start: float
    # When each machine had finished.
    ends: list[float]


def quantile(ordered: Sequence[T], share: float) -> T:
    return ordered[ceil(share * len(ordered)) - 1]


def shared_phase(name: str, machines: list[Machine]) -> Phase | None:
    spans = [(float(it[2]), float(it[3])) for m in machines for it in SHARE.finditer(m.log) if it[1] == name]
    return Phase(name, min(it[0] for it in spans), [it[1] for it in spans]) if len(spans) == len(machines) else None


def measured_phase(start: float, report: dict[str, Any]) -> Phase:
    """A run lasts a fixed time. A machine has finished once it has made as many sections as the slowest made."""
    parts = sorted(report["survivors"] + report["victims"], key=lambda it: it["part"])
    made = [[0, *accumulate(sections for sections, _ in part["timeline"])] for part in parts]
    quota = min(counts[-1] for counts in made)

    def seconds_to_quota(counts: list[int]) -> float:
        return next(at + (quota - a) / (b - a) for at, (a, b) in enumerate(pairwise(counts)) if b >= quota)

    return Phase(f"{quota:,} sections each", start, [start + seconds_to_quota(counts) for counts in made])


def print_table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        print(f"| {' | '.join(f'{cell:,.0f}' if isinstance(cell, float) else str(cell) for cell in row)} |")
    print()


def print_ends(phases: list[Phase]) -> None:
    def seconds(phase: Phase) -> list[str]:
        half, most, last = (quantile(sorted(phase.ends), share) - phase.start for share in (0.5, 0.9, 1))
        return [f"{it:.1f}" for it in (half, most, last, last - most)]

    print_table(("seconds", "half", "90%", "last", "tail"), ([it.name, *seconds(it)] for it in phases))


def print_uses(phases: list[Phase], machines: list[Machine]) -> None:
    """The means up to the moment when 90% had finished: of those machines, and of the others."""
    rows = []
    for phase in phases:
        most = quantile(sorted(phase.ends), 0.9)
        ends = list(zip(machines, phase.ends, strict=True))
        for label, is_last in (("first 90%", False), ("the last", True)):
            uses = [m.use(phase.start, most) for m, end in ends if (end > most) == is_last]
            if uses:
                rows.append([f"{phase.name}: {label}", *(mean(use[name] for use in uses) for name in COLUMNS)])
    print_table(("% of the time", *COLUMNS), rows)


def print_sections(machines: list[Machine], start: float, end: float) -> None:
    logged = [it for machine in machines for it in slow_log.sections_in(machine.log) if start <= it.ended <= end]
    logged.sort(key=lambda it: it.ms)
    rows = []
    for label, low, high in (("typical (middle fifth)", 0.4, 0.6), ("slowest 1%", 0.99, 1)):
        if some := logged[int(low * len(logged)) : int(high * len(logged))]:
            total = sum((it.parts for it in some), Counter())
            means = (total[part] / len(some) for part in slow_log.PARTS)
            rows.append([label, float(mean(it.ms for it in some)), *means])
    print_table((f"ms, of {len(logged):,} logged sections", "all", *slow_log.PARTS), rows)


def print_tables(run: str, folders: list[Path]) -> None:
    machines = [
        Machine([json.loads(line) for line in (it / "samples.jsonl").open()], (it / f"{run}.log").read_text())
        for it in folders
    ]
    report = json.loads((folders[0] / f"{run}.json").read_text())
    seconds, start = map(float, MEASURING.findall(machines[0].log)[0])
    found = (shared_phase("loading", machines), measured_phase(start, report), shared_phase("verifying", machines))
    phases = [phase for phase in found if phase]
    figures = ("sections_per_s", "p50_ms", "p99_ms", "max_ms", "tries_per_section", "verified")
    print_table(figures, [[str(report[name]) for name in figures]])
    print_ends(phases)
    print_uses(phases, machines)
    print_sections(machines, start, start + seconds)
