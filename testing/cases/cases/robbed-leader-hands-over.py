"""Each node reads a /proc/stat of its own, by which its host takes 5% of the time. Then one's takes 60%. That node must hand over its homes,
`status` must name it, and it must get them back afterwards. A program counts all the while. In the control that host takes 5% too.
Stolen time moves no home to nodes that wait for their cores, so the nodes see none of the waits that other tests cause."""
import threading
from lab import *

SHARE = 0.1


def main(turn: int) -> None:
    percents = [5, 5, 5]
    files = [os.open(f"stat-{id}", os.O_CREAT | os.O_WRONLY) for id in range(3)]

    def steal() -> None:
        stolen, ticks = [0, 0, 0], 0
        while True:
            ticks += 100
            for id, file in enumerate(files):
                stolen[id] += percents[id]
                os.pwrite(file, f"cpu  0 0 0 {ticks - stolen[id]} 0 0 0 {stolen[id]} 0 0\n".encode(), 0)
            time.sleep(0.1)

    def leads() -> bool:
        return any(home["leader"] == 1 for home in cluster.status()["homes"])

    def is_named() -> bool:
        return cluster.status()["nodes"][1]["limps"]

    threading.Thread(target=steal, daemon=True).start()
    cluster = Cluster(3, homes=6)
    for id in range(3):
        mounts = f"mount --bind stat-{id} /proc/stat && mount --bind /dev/null /proc/$$/task/$$/schedstat"
        cluster.start(id, prefix=[*on(id), "unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh"])
    need(cluster.is_healthy(60) and within(60, leads), "node 1 leads nothing")
    with open("counts.txt", "w") as record:
        counter = subprocess.Popen([os.path.abspath(build_c("counter.c")), cluster.file], stdout=record)
    if FAULT:
        percents[1] = 60
        say("the theft begins")
        promise(within(30, lambda: is_named() and not leads(), every=0.5), "a node that loses 60% of its time keeps its homes")
        say("the theft ends")
        percents[1] = 5
    promise(within(120, leads, every=0.5), "it does not get its homes back")
    say("it leads")
    counter.terminate()
    promise(counter.wait() == 0, "the program has failed")
    counts = [int(line) for line in Path("counts.txt").read_text().split()]
    promise(sorted(counts) == list(range(1, len(counts) + 1)), "a count was confirmed twice, or never")
    promise(cluster.get([0]) == [len(counts)], "a confirmed count is lost")
