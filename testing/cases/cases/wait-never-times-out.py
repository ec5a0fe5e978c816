"""claims.md's "Waits up to a second for a job". A queue stays empty, a lock held and a barrier closed, while the counter beside
each handle changes three times a second. `claim(1s)`, `acquire(1s)` and `wait(..., 1s)` must give up in time. So must a spare's
`join(1s)` at a full barrier that makes rounds. In the control each counter lies on the next line, and there are no rounds."""
from lab import *


def main(turn):
    program = build_plain("wait-never-times-out.cpp", f"-std=c++20 -O2 -DGAP={8 if FAULT else 64}")
    cluster = Cluster(3, homes=3).found()
    words = shell(f"{program} {cluster.file}", timeout=100)
    say(words)
    waits = {name: int(ms) / 1000 for name, ms in map(str.split, words.splitlines())}
    need(len(waits) == 4, last_line(words))
    promise(max(waits.values()) < 5, f"waits of one second lasted until the others had stopped: {waits}")
