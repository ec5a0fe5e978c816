"""Staging jobs on the Slurm of scripts/slurm-lab."""
from lab import *


def read(name: str) -> str:
    return Path(name).read_text().strip() if Path(name).exists() else ""


def in_slurm(case: str, function: str) -> None:
    """Runs a function of that file on the login machine. It leaves its results in files."""
    shell("mount -t tmpfs tmpfs /dev/shm")  # the paths of Slurm's sockets must be short
    environment = {**os.environ, "TMPDIR": "/dev/shm", "PYTHONPATH": str(CASES.parent), "PATH": f"{BUILT}:{os.environ['PATH']}"}
    code = f"import runpy; runpy.run_path({case!r})[{function!r}]()"
    staged = subprocess.run([PROJECT / "scripts/slurm-lab", sys.executable, "-B", "-c", code], env=environment)
    say(attempt("cat *.out").stdout)
    need(staged.returncode == 0, "the jobs did not get to their end")
