"""Twelve programs of one thread each take numbers by a shared procedure, which reads no variable. Between calls they set environment
variables, which a program with one thread may do. None may crash. Without the trigger they set none."""
from lab import *

SHARE = 0.4


def main(turn):
    cluster = Cluster(3, homes=1).found()
    program = build_c("setenv-crashes-executor.c")
    copies = [subprocess.Popen([program, cluster.file, str(int(FAULT))]) for _ in range(12)]
    codes = [it.wait() for it in copies]
    promise(not any(map(is_crash, codes)), f"programs crashed: {codes}")
    need(not any(codes), f"a call failed: {codes}")
