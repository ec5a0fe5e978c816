"""Something else fills one disk of three, and the others go on committing. Then one of those two is stopped cleanly, and started at once.
All three run, two disks are whole and have room, and the third has kept its last segment, so the cluster must serve.
In the control no disk is filled."""
from lab import *

KNOWN = ("restart-beside-full-disk", "after one node's restart")
RACE = True
LIMIT_S = 400
WORDS = [0, STRIPE]


def main(turn):
    cluster = Cluster(3, homes=2)
    shell(f"mkdir {cluster.dir(0)} && truncate -s 1G disk && mkfs.ext4 -q -m0 disk && mount -o loop disk {cluster.dir(0)}")
    write_labelled(cluster.found(), 64)
    time.sleep(2)
    if FAULT:
        attempt("fallocate -l $(df -B1 --output=avail . | tail -1) other", cwd=cluster.dir(0))
    time.sleep(3)
    with Space(cluster.file) as space:
        for value in range(1500):
            space.write([word + PAGE for word in WORDS], random.randbytes(8 * PAGE))
        space.put(WORDS, 1)
    cluster.kill(2, by=signal.SIGTERM)
    cluster.start_again(2)
    time.sleep(3)
    status = "HF_OK" if within(25, lambda: cluster.put(WORDS, 2) == "HF_OK") else cluster.put(WORDS, 2)
    words, verdict = cluster.get(WORDS), cluster.command("status").stdout.partition("\n")[0]
    promise(status == "HF_OK" and words == [2, 2], f"30 s after one node's restart a write gets {status}, and a read {words}. {verdict}")
