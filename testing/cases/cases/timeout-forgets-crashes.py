"""A procedure that crashes kills two executors at most. One call aborts its process after 0.35 s, and its caller has a timeout
of 0.4 s, so the call is sent a second time between two deaths. In the control the caller has the default timeout."""
from lab import *

KNOWN = ("timeout-forgets-crashes", "killed 3 executors")
TRIES = 3


def main(turn):
    cluster, program = Cluster(3, homes=3).found(), build_c("timeout-forgets-crashes.c")
    workers = [subprocess.Popen([program, cluster.file]) for _ in range(8)]
    time.sleep(2)
    need(all(it.poll() is None for it in workers), "a worker has ended")
    caller = subprocess.run([program, cluster.file, "400" if FAULT else "10000"], timeout=60)
    time.sleep(2)
    dead = sum(it.poll() is not None for it in workers)
    say(f"the caller ends with {caller.returncode}, and {dead} of {len(workers)} other programs are dead")
    need(dead > 0, "the call reached no executor")
    promise(dead <= 2, f"one crashing call killed {dead} executors")
