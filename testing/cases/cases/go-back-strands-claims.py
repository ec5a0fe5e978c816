"""A job and a lock come back at their release, and a program may stay attached while all nodes go back to snapshots,
if it keeps nothing that the later commits have given it.

A worker has a job and a lock while the stopped nodes are copied. After their restart it releases both, and holds nothing. Then all nodes
go back to the copies, by the four steps. Now the worker, or a new program, must get the job and the lock. In the control the nodes only restart."""
from lab import *

KNOWN = ("go-back-strands-claims", "which nobody holds")
TRIES = 2
NODES, BOTH, WAIT_MS = [0, 1, 2], "HF_OK job=1 lock=1", 10_000


def main(turn):
    def start():
        return subprocess.Popen([program, cluster.file], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(worker, command):
        print(command, file=worker.stdin, flush=True)
        answer = worker.stdout.readline().strip()
        say(command, "->", answer)
        return answer

    def restart(meanwhile):
        cluster.stop_all()
        shell(meanwhile)
        cluster.start_again(*NODES)
        need(cluster.is_healthy(), "the cluster did not start again")

    os.environ["XDG_STATE_HOME"] = str(Path.cwd() / "state")
    program, cluster = build_c("go-back-strands-claims.c"), Cluster(3, homes=3).found()
    worker = start()
    need(ask(worker, "take 0") == BOTH, "the worker did not get the job and the lock")
    restart("mkdir copies && cp -a c-? copies")
    # If the restart has ended its claims, they are back already.
    need(ask(worker, "release").split()[0] in ("HF_OK", "HF_LAPSED"), "the worker could not release them")
    restart("rm -rf c-? *.founded state && mv copies/* ." if FAULT else "true")
    who, asker = [("the worker that had released them", worker), ("a new program", start() if turn else None)][turn]
    answer = ask(asker, f"take {WAIT_MS}")
    promise(answer == BOTH, f"{who} has waited {WAIT_MS // 1000} s each for the job and the lock, which nobody holds: {answer}")
