"""A job on four machines loses one, becomes healthy again, and later loses a second. Every group still serves.
At `holdfast down` the run must save, and a run elsewhere must have the last commit. It mostly waits, for the two minutes before a repair."""
from cases.throwaway_slurm import in_slurm, read
from lab import *

LIMIT_S, SHARE = 900, 0.03
WORDS = [nth * STRIPE for nth in range(32)]


def lose(machine: str) -> None:
    attempt(f"ip link set {machine} down; kill -KILL $(ip netns pids {machine}); scontrol update NodeName={machine} State=DOWN Reason=dead")


def has_verdict(words: str) -> bool:
    return attempt("holdfast status --cluster state/cluster.toml").stdout.startswith(words)


def run_job() -> None:
    script = "echo $HOLDFAST_CLUSTER >key-$HOLDFAST_RANK; exec sleep 1000"
    Path("job.sh").write_text(f"#!/bin/sh\nholdfast run --dir state --disks /mnt -- sh -c '{script}'\necho $? >exit\n")
    shell("sbatch --no-kill -t 600 -N 4 -w m1,m2,m3,m4 -o job.out job.sh")
    need(within(120, lambda: all(read(f"key-{rank}") for rank in range(4))), "the copies did not start")
    lose("m4")
    need(within(360, lambda: has_verdict("HEALTHY"), 2), "the first machine's replicas were not rebuilt")
    if FAULT:
        lose("m3")
        need(within(60, lambda: has_verdict("DEGRADED: everything is served")), "some group has no leader")
    # The lost machines' copies have started again, and their first keys are gone.
    with Space(read("key-0"), 60_000) as space:
        space.put(WORDS, 7)
    attempt("holdfast down --dir state")
    within(150, lambda: read("exit"))


def main(turn: int) -> None:
    in_slurm(__file__, "run_job")
    promise(read("exit") == "76", f"every home took writes, yet the run saved nothing (exit {read('exit')})")
    line = [HOLDFAST, "run", "--dir", "state", "--", "sh", "-c", "echo $HOLDFAST_CLUSTER; exec sleep 1000"]
    later = subprocess.Popen(line, stdout=subprocess.PIPE, text=True)
    with Space(later.stdout.readline().strip(), 60_000) as space:
        promise(space.get(WORDS) == [7] * len(WORDS), "the backup lacks the last commit")
