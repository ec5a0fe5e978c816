""""A node that dies or cannot use the folder leaves its share to the others." One machine of three is short of memory, so its
`backup-worker` is killed whenever it has grown, as the kernel would kill it. The other two are sound. `backup --to` must write its
point within 120 s, which is well over the 90 s that a stuck job is given. The control kills that worker only once."""
from lab import *

SHARE, MIBS, SECONDS = 0.3, 144, 120


def workers_of(node):
    children = [file.read_text().split() for file in Path(f"/proc/{node.pid}/task").glob("*/children")]
    return [int(pid) for pids in children for pid in pids]


def written_bytes(pid):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])


def main(turn):
    cluster = Cluster(3, homes=3, options=["--log-limit", "64MiB"]).found()
    with Space(cluster.file, 20_000) as space:
        for nth in range(MIBS):
            space.write([nth * MIB], b"x" * MIB)
    backup = subprocess.Popen([HOLDFAST, "backup", "--to", "backups", "--cluster", cluster.file])
    killed, deadline = set(), time.monotonic() + SECONDS
    while backup.poll() is None and time.monotonic() < deadline:
        try:
            for pid in workers_of(cluster.processes[0]):
                if (FAULT or not killed) and pid not in killed and written_bytes(pid) > 2 * MIB:
                    os.kill(pid, signal.SIGKILL)
                    killed.add(pid)
        except OSError:
            pass
        time.sleep(0.001)
    need(killed, "node 0 got no share")
    parts = list(Path("backups").glob("parts-*/*"))
    say(f"{len(killed)} workers were killed; the folder has {len(parts)} parts of {sum(it.stat().st_size for it in parts) // MIB} MiB")
    promise(backup.poll() is not None, f"after {SECONDS} s and {len(killed)} deaths node 0 still has its share, and the folder has {len(parts)} parts for 3 stripes")
    promise(backup.returncode == 0, "the backup failed, beside two sound nodes")
    promise(attempt(f"'{HOLDFAST}' restore --check --from backups").returncode == 0, "the point is not whole")
