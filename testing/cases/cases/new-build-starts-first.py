""""Old and new builds then run side by side", if the new one calls `record_layout` when it starts. Both start on an empty space, and the
old one makes the root while the new one reads its input. The new one must run. In the control the old one has made the root beforehand."""
from lab import *

KNOWN = ("new-build-starts-first", "had called record_layout")


def main(turn):
    old, new = (build_plain("new-build-starts-first.cpp", f"-std=c++20 -O2 -D{build}") for build in ("OLD", "NEW"))
    cluster = Cluster(3, homes=3).found()
    if not FAULT:
        shell(f"echo 0 | {old} {cluster.file}")
    newer = subprocess.Popen([new, cluster.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(newer.stdout.readline() == "started\n", "the new build did not start")
    shell(f"echo 100 | {old} {cluster.file}")
    words = newer.communicate("100\n", timeout=60)[0]
    promise(words == "200 miles\n", f"the new build had called record_layout, and ended with {newer.returncode}: {last_line(words)}")
