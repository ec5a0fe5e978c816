"""A job whose disks are on the file server ends with no backup, as when its script's machine dies. The next has other machines, and must go on."""
from cases.throwaway_slurm import in_slurm, read
from lab import *

KNOWN = ("unsaved-job-needs-its-machines", "ask Slurm for --nodelist")


def run_jobs() -> None:
    shell("""sbatch -t 60 -N 3 -w m1,m2,m3 --wrap 'holdfast run --dir state -- sh -c "touch begun; exec sleep 1000"'""")
    need(within(120, Path("begun").exists), "the copies did not start")
    shell("kill -KILL $(cat state/up.pid)" if FAULT else "holdfast down --dir state")
    need(within(120, lambda: not shell("squeue --noheader").strip()), "the job did not end")
    shell("sbatch -t 60 -N 3 -w m4,m5,m6 -o next.out --wrap 'holdfast run --dir state -- true; echo $? >exit'")
    need(within(120, lambda: read("exit")), "the next job did not end")


def main(turn: int) -> None:
    in_slurm(__file__, "run_jobs")
    promise(read("exit") == "0", f"the next job was refused: {re.findall('To lose nothing.*', read('next.out'))}")
