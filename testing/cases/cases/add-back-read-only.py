"""`add` undoes a removal, with a cluster file that is mounted read-only. `add` orders nothing if it cannot rewrite the file, which
here says that the node is removed, so that `holdfast node` does not start it. In the control the file can be written."""
from lab import *


def main(turn):
    cluster = Cluster(4, homes=2).found()
    need(cluster.command("remove --id 3").returncode == 0, "node 3 was not removed")
    cluster.kill(3)
    shell(f"mkdir secret && cp {cluster.file} secret/" + " && mount --bind -o ro secret secret" * FAULT)
    done = attempt(f"timeout 30 '{HOLDFAST}' add --cluster secret/{cluster.file} --nodes {ip(3)}:7000 --no-wait")
    say(done.stdout)
    promise(done.returncode == 0 or len(cluster.status()["nodes"]) == 3,
            f"`add` could not rewrite the file, and gave its order all the same: {last_line(done.stdout)}")
