"""A page gives its room back about a second after its last block is freed.

A program writes 48 MiB of small blocks, frees them all, and ends. A backup follows at once, and is restored into a new cluster. With nothing
allocated, that cluster must have its room back 10 s later. The second try uses a folder. In the control the backup comes 5 s after the frees."""
from lab import *

KNOWN = ("restore-keeps-small-frees", "after the restore, status says")
SHARE, TRIES = 0.3, 2


def main(turn):
    def used_mib(cluster):
        return cluster.status()["used_bytes"] >> 20

    program, old = build_c("restore-keeps-small-frees.c"), Cluster(3, homes=3, name="old").found()
    shell(f"{program} {old.file}")
    time.sleep(0 if FAULT else 5)
    need(old.command(["backup --out backup", "backup --to backup"][turn]).returncode == 0, "the backup failed")
    need(within(10, lambda: used_mib(old) == 0), "the first cluster has not got its room back")
    old.kill(0, 1, 2)
    old.wipe(0, 1, 2)
    new = Cluster(3, homes=3).found()
    need(new.command("restore --from backup").returncode == 0, "the restore failed")
    within(10, lambda: used_mib(new) < 4)
    kept, words = used_mib(new), re.search(r"space +(.*)", new.command("status").stdout)[1]
    promise(kept < 4, f"10 s after the restore, status says {words}")
