"""A lock comes back "within about half a second of its time limit". A program has a lock for each of 100,000 shipments, and
has taken and released each once, with a time limit. All are free, and the program is idle. It then takes one lock for 1 s, five times.
Three of the five must be back within 1 s of the limit. The control makes as many locks and turns, but takes only 64 of the locks."""
from lab import *

KNOWN = ("used-locks-delay-returns", "after its limit")
SHARE, LIMIT_S, LOCKS = 0.6, 400, 100_000


def main(turn):
    cluster = Cluster(3, homes=6, space="8GiB", options=["--log-limit", "64MiB"]).found()
    done = attempt(f"timeout 300 {build_c('used-locks-delay-returns.c')} {cluster.file} {LOCKS} {int(FAULT)}")
    say(done.stdout)
    promise("failed:" not in done.stdout, f"with no fault, a section {last_line(done.stdout)}")
    need(done.returncode == 0, "the program did not get to its end")
    late = [float(it) for it in re.findall(r"late (\S+)", done.stdout)]
    cores = re.search(r"idle (\S+)", done.stdout)[1]
    promise(sorted(late)[2] <= 1, f"the lock came back {late} s after its limit, and the idle program used {cores} cores")
