"""A restore from a folder "goes into any shape". The volume of the backups is full, as it is once backups have begun to fail.
Its last point is whole, and TMPDIR has plenty of room. A restore into a cluster with another number of homes must succeed.
The control leaves room on the volume."""
from lab import *


def main(turn):
    shell("mkdir volume && mount -t tmpfs -o size=64m tmpfs volume")
    old = Cluster(3, homes=3, name="old").found()
    block = ctypes.c_uint64()
    with Space(old.file) as space:
        space.run(lambda section: space.lib.hf_alloc(section, ctypes.c_size_t(64), ctypes.c_uint64(0), ctypes.byref(block)))
        space.put([block.value - BASE], 7)
    need(old.command("backup --to volume/backups").returncode == 0, "the backup failed")
    old.kill(0, 1, 2)
    if FAULT:
        attempt("cat /dev/zero > volume/other")
    need(attempt(f"'{HOLDFAST}' restore --check --from volume/backups").returncode == 0, "the point is not whole")

    new = Cluster(3, homes=4, name="new").found()
    done = new.command("restore --from volume/backups")
    promise(done.returncode == 0, f"a whole point cannot be restored from a full volume: {last_line(done.stdout)}")
    promise(new.get([block.value - BASE]) == [7], "the restored word is wrong")
