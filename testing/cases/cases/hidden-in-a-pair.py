"""Two replicas. One machine has booted once without its volume. After a power loss both volumes are late, and the operator does as `status`
says. Both volumes have the commit, so it must be there. In the control the earlier boot has its volume."""
from lab import *

Machines, WORDS = (runpy.run_path(str(CASES / "one-boot-without-volumes.py"))[name] for name in ("Machines", "WORDS"))


def main(turn):
    cluster, once_bare, down, late = Machines(2, "--replicas 2"), [0], [], [0, 1]
    for node in once_bare:
        cluster.reboot(node, volume=not FAULT)
        cluster.reboot(node)
    cluster.kill(*down)
    need(within(60, lambda: cluster.put(WORDS, 2) == "HF_OK"), "a write failed")
    cluster.kill(*list(cluster.processes))
    cluster.boot(*late, volume=False)
    cluster.boot(*down)
    time.sleep(5)
    given_up = cluster.follow_advice()
    early = cluster.get(WORDS)
    for node in late:
        cluster.kill(node, by=signal.SIGTERM)
        cluster.boot(node)
        time.sleep(3)
    cluster.is_healthy(60)
    verdict, words = cluster.command("status").stdout.partition(":")[0], cluster.get(WORDS)
    promise(early in (None, [2] * 3) and words == [2] * 3,
            f"2 was committed. Given up as advised: {given_up}. A program read {early}, and {words} with the volumes back. {verdict}")
    cluster.promise_no_crash()
