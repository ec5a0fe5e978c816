"""D35, D55, failures.md: "If all of a home's machines are gone, start one of its nodes empty, at its address", and the salvage goes on.

All the root's disks are lost, and one node with data is left. The trigger: the first machines were replaced long ago. In the control they never were."""
from lab import *

LIMIT_S, SHARE = 200, 0.2


def main(turn):
    cluster, words = Cluster(3 if FAULT else 4, homes=8).found(), [run * STRIPE for run in range(8)]
    if FAULT:
        order = f"replace --id 0,1,2 --with {','.join(f'{ip(id)}:7000' for id in range(3, 7))}"
        need(cluster.command(order + " --no-wait").returncode == 0, "nothing was ordered")
        for id in range(3, 7):
            cluster.start(id)
        need(cluster.command(order).returncode == 0, "the nodes were not replaced")
        cluster.kill(0, 1, 2)
        cluster.wipe(0, 1, 2)
    need(cluster.put(words, 1) == "HF_OK", "a write failed")
    status = cluster.status()
    root = status["root"]["replicas"]
    with Space(cluster.file) as space:
        kept = [int(not set(status["homes"][space.home_of(word)]["replicas"]) <= set(root)) for word in words]
    joining = [root[0], *(id for id in cluster.processes if id not in root)]
    need(len(joining) > 1, "no node is outside the root")
    # The write must have reached every replica.
    time.sleep(2)
    cluster.kill(*list(cluster.processes))
    cluster.wipe(*root)
    need(cluster.command("force --out salvage.toml").returncode == 0, "no salvage began")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for id in joining:
        cluster.start(id)
    time.sleep(2)
    forced = cluster.command(f"force --accept-loss --without {','.join(str(id) for id in cluster.lines if id not in joining)}", 100)
    promise(forced.returncode == 0, f"the root was on nodes {root}, and {root[0]} runs empty. " + " ".join(forced.stdout.splitlines()[-2:]))
    promise(cluster.command("backup --out salvaged").returncode == 0, "the salvage yields no backup")
    cluster.stop_all()
    new = Cluster(1, homes=2, replicas=1, name="new").found()
    need(new.command("restore --from salvaged --accept-loss").returncode == 0, "the backup was not restored")
    promise(new.get(words) == kept, f"the backup has {new.get(words)}, and the disks that were left had {kept}")
