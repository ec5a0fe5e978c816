"""An exception drops an inner section's writes, and docs/guides/porting.md recommends `unique_ptr`. An inner section moves job 1
out of a shared deque, and throws. The deque has the job again, so the job must still exist, unless the outer section is refused.
The control throws before the move."""
from lab import *


def main(turn):
    program = build_plain("owner-moved-out.cpp", "-std=c++20 -O2")
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec {program} {cluster.file} {'moves' if FAULT else 'looks'}", timeout=90)
    say(done.stdout, "exit", done.returncode)
    if FAULT and re.search("^(refused|holdfast): ", done.stdout, re.M):
        return
    words = last_line(done.stdout)
    need(words.startswith("the first job"), words)
    promise(words == "the first job is allocated, and has the id 1", f"the deque kept job 1, but after later bookings {words}")
