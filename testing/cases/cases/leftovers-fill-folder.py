""""A node that dies leaves its share to the others; a killed backup harms no point, and the next deletes its leftovers."
The folder's volume has an eighth more room than the data, as backups.md asks. When a first backup has copied half, its command is
killed (turn 0), or one node with its worker (turn 1). Of that backup and the next two, one must write a point; after a node's death it
must be the first. The control kills alike, on a volume of three times the data."""
from lab import *

TRIES, SHARE, MIBS = 2, 0.3, 192


def main(turn):
    shell(f"mkdir volume && mount -t tmpfs -o size={MIBS * 9 // 8 if FAULT else MIBS * 3}m tmpfs volume")
    cluster = Cluster(3, homes=3, prefix=["setsid"], options=["--log-limit", "64MiB"]).found()
    with Space(cluster.file, 20_000) as space:
        for nth in range(MIBS):
            space.write([nth * MIB], b"x" * MIB)
    backup = subprocess.Popen([HOLDFAST, "backup", "--to", "volume/backups", "--cluster", cluster.file], stderr=subprocess.PIPE, text=True)
    if turn == 0:
        need(within(60, lambda: shutil.disk_usage("volume").used > MIBS * MIB // 2, 0.001), "nothing was copied")
        backup.kill()
    else:
        node = cluster.processes[0]
        need(within(60, lambda: written_by_worker(node) > MIBS * MIB // 6, 0.001), "node 0 copied nothing")
        os.killpg(node.pid, signal.SIGKILL)
    said = backup.communicate()[1]
    if turn == 1:
        promise(backup.returncode == 0, f"one node died, and the backup failed: {last_line(said)[-60:]}")
        return
    need(not list(Path("volume/backups").glob("point-*")), "the backup ended before the kill")
    time.sleep(12)
    left = shutil.disk_usage("volume").used // MIB
    ends = [cluster.command("backup --to volume/backups") for _ in range(2)]
    promise(any(it.returncode == 0 for it in ends), f"a killed backup left {left} MiB, and no later one succeeds: {last_line(ends[-1].stdout)[-120:]}")


def written_by_worker(node):
    try:
        pids = [pid for file in Path(f"/proc/{node.pid}/task").glob("*/children") for pid in file.read_text().split()]
        return sum(int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1]) for pid in pids)
    except OSError:
        return 0
