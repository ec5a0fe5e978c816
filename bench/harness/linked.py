"""The workloads on linked data. They are programs of their own, which bench/linked/build puts beside `holdfast`."""

import time

LINKED_WORKLOADS = ["trees", "queues", "orders", "timers", "accounts"]
EXECUTOR_THREAD = "holdfast-calls"
SAMPLE_S = 0.5


def executor_ticks_command(pid):
    """A shell line that prints how much CPU the process's executor has used, or nothing if it has no executor."""
    return (f"cat /proc/{pid}/task/*/stat 2>/dev/null | "
            f"""awk '$2 == "({EXECUTOR_THREAD})" {{ ticks += $14 + $15 }} END {{ print ticks }}'""")


def busiest_executor(sample):
    """The index of the process whose executor works hardest, or None. `sample()` runs that line for each process."""
    def ticks():
        return {index: int(said) for index, said in enumerate(sample()) if said.strip()}
    if not (before := ticks()):
        return None
    time.sleep(SAMPLE_S)
    after = ticks()
    return max(after, key=lambda index: after[index] - before.get(index, 0), default=None)
