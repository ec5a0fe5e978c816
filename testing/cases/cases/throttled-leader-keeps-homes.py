"""A node runs for 10 ms of every 100, as under a CPU quota with Linux's default period. It must hand over its homes within seconds.
In the control it runs for 10 ms of every 80.
A node is judged against its peers, so the case has the cores to itself. `throttled-among-crowded` shares them."""
import threading
from contextlib import suppress
from lab import *

SHARE = 1


def main(turn: int) -> None:
    cluster = Cluster(3, homes=6).found()
    space = Space(cluster.file, 20_000)

    def write() -> None:
        while True:
            with suppress(Refused):
                space.put([home * STRIPE for home in range(6)], 1)

    def throttle() -> None:
        while True:
            cluster.send(signal.SIGSTOP, 1)
            time.sleep(0.09 if FAULT else 0.07)
            cluster.send(signal.SIGCONT, 1)
            time.sleep(0.01)

    def leads() -> bool:
        return any(home["leader"] == 1 for home in cluster.status()["homes"])

    need(within(30, leads), "node 1 leads nothing")
    for work in (write, throttle):
        threading.Thread(target=work, daemon=True).start()
    promise(within(30, lambda: not leads(), every=1), "a node that runs a tenth of the time still leads after 30 s")
