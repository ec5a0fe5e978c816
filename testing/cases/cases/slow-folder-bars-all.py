"""`backup --to` succeeds in a folder that is slow, but takes bytes all the time.

The trigger: three nodes share a file server that takes 8 Mbit/s, and have 144 MiB to write. That needs 150 s. The control's is quick."""
from lab import *

LIMIT_S, MIBS = 500, 144


def main(turn):
    os.mkdir("server")
    subprocess.Popen([sys.executable, CASES / "file_server.py", "server", "1e6" if FAULT else "1e8"])
    need(within(10, lambda: os.path.ismount("server")), "the folder was not mounted")
    cluster = Cluster(3, homes=12, replicas=1).found()
    write_labelled(cluster, MIBS)
    began = time.monotonic()
    done = attempt(f"timeout 450 '{HOLDFAST}' backup --cluster {cluster.file} --to server/backups")
    say(*(line for line in done.stdout.splitlines(True) if "copied" not in line))
    words = last_line(done.stdout)
    promise(done.returncode == 0, f"the backup fails after {time.monotonic() - began:.0f} s: {words[:62]} ... {words[-50:]}")
    need(cluster.command("restore --check --from server/backups").returncode == 0, "the point is not whole")
