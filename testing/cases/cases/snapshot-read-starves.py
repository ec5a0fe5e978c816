"""A section that keeps retrying commits, however slow, and a `plain::snapshot_read` in it conflicts with nobody. A feed keeps
rewriting more road costs than the homes keep old versions of, here with a memory budget of 64 MiB. A search reads one word, computes for
4 s, and reads another. It runs by `snapshot_read` inside a section that adds to a counter which nobody else touches. That must commit
within a minute. The control makes the same `snapshot_read` just before the section."""
from lab import *

REGIONS, SECONDS = 128, 60
SHARE = 0.5


def main(turn):
    program = build_plain("snapshot-read-starves.cpp", f"-std=c++20 -O2 -DREGIONS={REGIONS}")
    cluster = Cluster(3, homes=3, options=["--memory-budget", "64MiB"]).found()
    with open("feed.txt", "w") as log:
        feed = subprocess.Popen([program, cluster.file, "feed", "200"], stdout=log, stderr=log)
    def sweeps():
        return Path("feed.txt").read_text().count("swept")
    need(within(60, sweeps), "the feed did not write its costs")
    done = attempt(f"exec {program} {cluster.file} {'inside' if FAULT else 'before'} {SECONDS}", timeout=SECONDS + 40)
    say(done.stdout, "exit", done.returncode, "after", sweeps(), "sweeps of the feed, with", shutil.disk_usage(".").used // MIB, "MiB on the disks")
    need(feed.poll() is None, "the feed ended")
    promise("committed" in done.stdout and "agree" in done.stdout, f"the section did not commit in {SECONDS} s: {last_line(done.stdout)}")
    need(" 1 searches" not in done.stdout or FAULT, "the search never lost, so the feed was too slow")
