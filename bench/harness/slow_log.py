"""Reads what a program prints about each section under HOLDFAST_LOG_SLOW_MS."""

import re
from collections import Counter
from dataclasses import dataclass

REPORT = re.compile(r"holdfast: ([\d.]+): a section took (\d+) ms \((\d+) in the program\).*\n((?:  at .*\n)*)")
STEP = re.compile(r"for +(\d+) ms: (.*)")
LOSSES = ("lost on", "met the busy line", "failed")
WAITS = {"waiting for the root": "root", "reading": "reads", "committing": "commit"}
PARTS = (*WAITS.values(), "program", "lost tries", "other")


@dataclass
class Section:
    ended: float
    ms: int
    # By the names in PARTS. All that came before the last loss counts as lost.
    parts: Counter[str]


def section_of(report: re.Match[str]) -> Section:
    parts: Counter[str] = Counter()
    for ms, step in STEP.findall(report[4]):
        if step.startswith(LOSSES):
            parts = Counter({"lost tries": parts.total()})
        parts[next((part for words, part in WAITS.items() if step.startswith(words)), "other")] += int(ms)
    parts["program"] = int(report[3])
    return Section(float(report[1]), int(report[2]), parts)


def sections_in(log: str) -> list[Section]:
    return [section_of(report) for report in REPORT.finditer(log)]
