"""A run whose folder of backups cannot be written saves its 80 MiB into a file, and a copy goes on from that. In the control the folder works."""
from lab import *

SHARE, MIBS = 0.3, 80


def run_beside(work, folder, *prefix):
    line = [*prefix, HOLDFAST, "run", "--dir", folder, "--", "sh", "-c", "echo $HOLDFAST_CLUSTER; cat"]
    run = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with Space(run.stdout.readline().strip(), 60_000) as space:
        result = work(space)
    run.stdin.close()
    promise(run.wait() == 0, "the run has not saved")
    return result


def main(turn):
    def fill(space):
        for nth in range(MIBS):
            space.write([nth * MIB], (7).to_bytes(8, "little") * (MIB // 8))

    run_beside(fill, "job", "env", *[preload("run-falls-back-to-file.c")] * FAULT)
    need(Path("job/run-1.backup").is_file() == FAULT, "the backup is of the other kind")
    shell("cp -r job copy")
    promise(run_beside(lambda space: space.get([0, MIBS * MIB - 8]), "copy") == [7, 7], "the copy lacks the data")
