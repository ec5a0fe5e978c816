"""A procedure runs only where "the stack is as large", up to 1 GiB. Two copies of a program run as batch jobs often do, under `ulimit -s unlimited` and a `ulimit -v`
of 4 GiB. The second one's main thread makes busy calls that recurse through 80 MiB. Neither may die. The control has no `ulimit -v`."""
from lab import *


def main(turn):
    program = build_c("deep-call-under-limit.c")
    cluster = Cluster(3, homes=3).found()
    limits = f"ulimit -s unlimited && ulimit -v {4 << 20 if FAULT else 'unlimited'}"
    def start(kib, seconds):
        return subprocess.Popen(f"{limits} && exec {program} {cluster.file} {kib} {seconds}", shell=True)
    shallow = start(0, 12)
    time.sleep(3)
    deep = start(80_000, 8)
    codes = shallow.wait(60), deep.wait(60)
    promise(not any(map(is_crash, codes)), f"the program with the shallow calls ended with {codes[0]}, and the one with the deep calls with {codes[1]}")
    need(codes == (0, 0), "a call failed")
