"""backups.md (D40, D141): a disk "with an eighth more free than the data's size" takes a backup.

The trigger: the data is in blocks of 32 bytes. In the control it is in blocks of 1 KiB."""
from lab import *

LIMIT_S, SHARE = 200, 0.2


def main(turn):
    size = 32 if FAULT else 1024
    cluster = Cluster(1, homes=2, replicas=1).found()
    shell(f"{build_c('smalls.c')} {cluster.file} {(32 * MIB) // size} {size}")
    used = cluster.status()["used_bytes"]
    shell(f"mkdir disk && mount -t tmpfs -o size={used + used // 8} tmpfs disk")
    done = cluster.command("backup --out disk/backup")
    promise(done.returncode == 0, f"with an eighth more than the {used // MIB} MiB that `status` shows: {last_line(done.stdout)}")
