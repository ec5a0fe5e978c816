"""With no fault at all: a call at a busy line allocates twenty pages. It must end well, and within 2 s."""
from lab import *

SHARE = 0.2


def main(turn):
    program = build_plain("call-many-blocks.cpp")
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec timeout 90 {program} {cluster.file} {20 if FAULT else 1}")
    say(done.stdout, "exit", done.returncode)
    calls = re.findall(r"^after ([\d.]+) s: (.*)", done.stdout, re.M)
    need(len(calls) == 3, last_line(done.stdout))
    slow = [f"{seconds} s ({outcome})" for seconds, outcome in calls if float(seconds) > 2 or outcome != "done"]
    promise(not slow, f"in a healthy cluster, calls that allocate 80 KiB took {', '.join(slow)}")
