"""Two disks of three are gone, and one bit has flipped early in the log of the third. That node knows that it had committed later
entries, and forcing it on drops them all. `force` "says what the backup would lack", so it must either keep those commits, or
speak of the damage. Its usual words, on commits that the node may never have had, are the same when nothing is lost."""
from lab import *

SHARE = 0.2
MIBS = 4
ABOUT_DAMAGE = r"(?i)damage|unreadable|cannot be read|corrupt"


def main(turn):
    cluster = Cluster(3, homes=1).found()
    write_labelled(cluster, MIBS)
    need(within(60, lambda: len(labels_in(cluster.dir(0))) == MIBS * MIB // PAGE), "node 0 lacks data")
    time.sleep(1.5)
    cluster.stop_all()
    cluster.wipe(1, 2)
    if FAULT:
        flip_a_bit(cluster.dir(0), MIB // PAGE + 1)

    need(cluster.command("force --out salvage.toml").returncode == 0, "the salvage did not begin")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    cluster.start(0)
    need(within(20, lambda: "SALVAGE" in cluster.command("status").stdout, 0.5), "the salvage's node did not start")
    need(cluster.command("force --without 1,2 --root --accept-loss").returncode == 0, "the root was not forced on")
    warning = cluster.command("force --without 1,2").stdout
    need(cluster.command("force --without 1,2 --accept-loss").returncode == 0, "the home was not forced on")
    need(cluster.command("backup --out backup").returncode == 0, "the backup failed")

    pages = MIBS * MIB // PAGE
    lacking = pages - len(set(re.findall(rb"<kept \d{7}>", Path("backup").read_bytes())))
    promise(not lacking or re.search(ABOUT_DAMAGE, warning),
            f"one flipped bit cost {lacking} of {pages} pages, and `force` named no damage: {warning}")
