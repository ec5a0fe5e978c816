"""An attached program frees the memory of a dead loader, also after a restore.

The trigger: the load's memory lay past 2 TiB in a space that had grown there, and the backup is restored into a cluster that was founded with the
larger size, as `restore --check` and `holdfast run` choose it. In the control the new cluster is founded small and grown, as the old one was."""
from lab import *

KNOWN = ("load-past-seam-leaks", "are still taken")
GIB, HF_LOAD = 1 << 30, 4


def allocate(space, gibs, section):
    return space.lib.hf_alloc(section, ctypes.c_size_t(gibs * GIB), ctypes.c_uint64(0), ctypes.byref(ctypes.c_uint64()))


def fits(space, gibs):
    section = ctypes.c_void_p()
    space.check(space.lib.hf_begin(space.space, 0, ctypes.byref(section)))
    status = allocate(space, gibs, section)
    space.lib.hf_end(section)
    return status == 0


def main(turn):
    old = Cluster(3, homes=3, space="2TiB", name="old").found()
    with Space(old.file) as space:
        space.run(lambda section: allocate(space, 2040, section))
    need(old.command("grow --space 3TiB").returncode == 0, "the growth failed")
    if not (loader := os.fork()):
        space, section = Space(old.file), ctypes.c_void_p()
        space.check(space.lib.hf_begin(space.space, HF_LOAD, ctypes.byref(section)))
        os._exit(allocate(space, 600, section))
    need(os.waitpid(loader, 0)[1] == 0, "the load got no memory")
    need(old.command("backup --out backup").returncode == 0, "the backup failed")
    with Space(old.file) as space:
        need(within(30, lambda: fits(space, 900), 1), "the old cluster does not get the memory back either")
    old.kill(0, 1, 2)

    cluster = Cluster(3, homes=3, space="3TiB" if FAULT else "2TiB").found()
    need(cluster.command("grow --space 3TiB").returncode == 0, "the growth failed")
    need(cluster.command("restore --from backup").returncode == 0, "the restore failed")
    with Space(cluster.file) as space:
        is_freed = within(40, lambda: fits(space, 900), 1)
    cluster.command("status")
    promise(is_freed, "40 s after the restore, the 600 GiB of the dead load are still taken")
