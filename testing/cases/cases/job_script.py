"""The job script of docs/operations/jobs.md, as printed."""
from lab import *


def start_job(solver: str) -> subprocess.Popen[bytes]:
    """Its program makes the file `started`, and then runs `solver`. A stand-in for `sbatch` makes `submitted`."""
    script = re.search(r"```sh\n(#!.*?)```", (PROJECT / "docs/operations/jobs.md").read_text(), re.S)[1]
    here = os.getcwd()
    files = {"job": script.replace("/scratch", f"{here}/scratch").replace("512GiB", "1GiB"), "sbatch": "#!/bin/sh\ntouch submitted\n",
             "solver": f"#!/bin/sh\ntouch started\n{solver}\n"}
    for name, text in files.items():
        Path(name).write_text(text)
        os.chmod(name, 0o755)
    return subprocess.Popen("./job", env={**os.environ, "HOME": here, "PATH": f"{here}:{BUILT}:{os.environ['PATH']}"})
