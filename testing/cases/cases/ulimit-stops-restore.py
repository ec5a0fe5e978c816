""""a worker takes about 150 MB at most". The nodes run under `ulimit -v` of 1.5 GB, as some batch systems set it, and which
they take for their memory limit. A folder with 64 MiB must be restored into them, and no worker may crash.
The control restores the same from a single file."""
from lab import *

TRIES, SHARE, MIBS, LIMIT = 3, 0.3, 64, 1500 * 10**6


def main(turn):
    old = Cluster(3, homes=12, name="old").found()
    with Space(old.file, 20_000) as space:
        for nth in range(MIBS):
            space.write([nth * MIB], (1).to_bytes(8, "little") * (MIB // 8))
    need(old.command(f"backup {'--to' if FAULT else '--out'} backup").returncode == 0, "the backup failed")
    old.kill(0, 1, 2)
    old.wipe(0, 1, 2)

    new = Cluster(3, homes=12, name="new", prefix=["prlimit", f"--as={LIMIT}"]).found()
    done = new.command("restore --from backup", 100)
    need(not new.exited(), "a node has ended")
    aborts = attempt("cat ../new-*.log").stdout.count("worker has failed")
    promise(done.returncode == 0 and not aborts, f"the restore exited with {done.returncode}, after {aborts} workers had crashed: {last_line(done.stdout)[-80:]}")
    promise(new.get([nth * MIB for nth in range(MIBS)]) == [1] * MIBS, "the restored words are wrong")
