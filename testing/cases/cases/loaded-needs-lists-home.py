"""While one home is away, a new program reads arrays that lie wholly at other homes. The control makes them with no load."""
from lab import *

KNOWN = ("loaded-needs-lists-home", "HF_UNAVAILABLE")
RACE = True


def main(turn):
    cluster = Cluster(6, homes=6, replicas=1, options=["--log-limit", "64MiB"]).found()
    program = build_c("loaded-needs-lists-home.c")
    shell(f"{program} {cluster.file} make {int(FAULT)}")
    said = ""
    for node in range(5, 0, -1):
        cluster.send(signal.SIGSTOP, node)
        said += attempt(f"timeout 5 {program} {cluster.file} {node}").stdout
        cluster.send(signal.SIGCONT, node)
        cluster.is_healthy()
    need("HF_OK" in said, said)
    promise("HF_UNAVAILABLE" not in said, "\n".join(it for it in said.splitlines() if "HF_OK" not in it))
