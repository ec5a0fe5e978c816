"""A `--dir` that holds its six nodes' data is copied with `cp -a` while its run is at work. Later the folder is emptied, and
the copy's files are put back into it. It may be refused. If it runs, it must show no part of a section."""
import threading
from lab import *

TRIES, SHARE = 8, 0.08
KNOWN = ("live-copy-put-back", "the copy's run reads")
RACE = True
WORDS = [nth * STRIPE for nth in range(12)]


def start(folder):
    line = [HOLDFAST, "run", "--dir", folder, "--nodes-per-machine", "6", "--", "sh", "-c", "echo $HOLDFAST_CLUSTER; cat"]
    run = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    return run, run.stdout.readline().strip()


def main(turn):
    run, file = start("state")
    copier = threading.Timer(2, attempt, ["cp -a state copy" if FAULT else "true"])
    copier.start()
    with Space(file) as space:
        value = 0
        while copier.is_alive():
            space.put(WORDS, value := value + 1)
    run.stdin.close()
    need(run.wait() == 0, "the first run did not save")
    if not FAULT:
        shell("cp -a state copy")
    shell("rm -r state/* && cp -a copy/. state/")
    run, file = start("state")
    if file:
        with Space(file) as space:
            values = space.try_get(WORDS)
        promise(values is None or len(set(values)) == 1, f"each section wrote one number to all these words, and the copy's run reads {values}")
