"""The kernel's counters of one machine: its cores, disks and links, and the processes and threads that use them."""

import json
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512

Counters = dict[str, float]


def cores() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_S for state, count in zip(CORE_STATES, ticks, strict=False)}


def disks() -> Counters:
    """Loop and mapped devices would count the bytes of a real one again."""
    stats = [(it / "stat").read_text().split() for it in Path("/sys/block").iterdir() if (it / "device").exists()]
    return {
        "written": sum(int(it[6]) for it in stats) * SECTOR_BYTES,
        "disk busy": sum(int(it[9]) for it in stats) / 1000,
    }


def links() -> Counters:
    devices = [it / "statistics" for it in Path("/sys/class/net").iterdir() if (it / "device").exists()]
    return {
        "sent": sum(int((it / "tx_bytes").read_text()) for it in devices),
        "packets": sum(int((it / "tx_packets").read_text()) for it in devices),
    }


def processes() -> Counters:
    """Seconds of CPU by the processes' names. A node's loop is its first thread, and is counted apart too."""
    used: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            start, _, rest = (process / "stat").read_text().rpartition(")")
            name, fields = start.partition("(")[2], rest.split()
            if name == "holdfast" and "node" in (process / "cmdline").read_text().split("\0"):
                name = "node"
                running, runnable, _ = (process / "schedstat").read_text().split()
                used["loop runs"] += int(running) * TICKS_PER_S // 10**9
                used["loop waits for a core"] += int(runnable) * TICKS_PER_S // 10**9
            kind = {"node": "node", "holdfast-tools": "program"}.get(name)
            if kind:
                used[f"{kind} user"] += int(fields[11])
                used[f"{kind} system"] += int(fields[12])
    return {name: ticks / TICKS_PER_S for name, ticks in used.items()}


def print_samples(seconds: int) -> None:
    for _ in range(seconds):
        print(json.dumps({"time": time.time(), **cores(), **disks(), **links(), **processes()}), flush=True)
        time.sleep(1)
