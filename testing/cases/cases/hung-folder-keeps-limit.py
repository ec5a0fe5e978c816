"""A backup's limit on writers ends after 10 s with nothing copied.

The trigger: the file server of `backup --to` hangs while the limit is on. In the control it does not, and the backup ends."""
from lab import *

LIMIT_S, SHARE, MIBS = 200, 0.5, 96


def main(turn):
    def rates():
        return [int(line.split()[1]) for line in Path("../program.txt").read_text().splitlines() if line.startswith("commits")]

    os.mkdir("server")
    server = subprocess.Popen([sys.executable, CASES / "file_server.py", "server", "15e6", "uncached"])
    need(within(10, lambda: os.path.ismount("server")), "the folder was not mounted")
    cluster = Cluster(3, homes=3, options=["--memory-budget", "16MiB"]).found()
    write_labelled(cluster, MIBS)
    subprocess.Popen([build_c("rewriter.c"), cluster.file, "32", str(MIBS)], stdout=open("../program.txt", "w"))
    need(within(20, lambda: len(rates()) > 3), "the program does not run")
    usual = max(rates())
    backup = subprocess.Popen([HOLDFAST, "backup", "--cluster", cluster.file, "--to", "server/backups"])
    need(within(90, lambda: max(rates()[-2:]) < usual / 6) and backup.poll() is None, "the backup did not slow the program down")
    if FAULT:
        server.send_signal(signal.SIGSTOP)
    before = len(rates())
    has_ended = within(45, lambda: rates()[-1] > usual / 3)
    say("commits each second:", *rates()[:before], "|", *rates()[before:])
    server.kill()
    promise(has_ended, f"45 s after the last byte was copied the program makes {rates()[-1]} sections a second, where it made {usual}")
