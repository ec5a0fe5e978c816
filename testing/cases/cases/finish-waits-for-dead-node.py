"""`upgrade --finish` runs while a node is down, and the others speak no newer level: the new release changes no format, or that
node alone has it. The command must name the node and give up after its 10 s, or say that there is nothing to finish."""
from lab import *


def main(turn):
    cluster = Cluster(3, homes=1).found()
    if FAULT:
        cluster.kill(2)
    done = cluster.command("upgrade --finish", 40)
    promise(done.returncode != 124, f"`upgrade --finish` had neither ended nor refused after 40 s: {done.stdout}")
