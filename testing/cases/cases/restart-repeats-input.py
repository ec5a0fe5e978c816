"""Two runs in a row read one file, and each program takes two lines. The first is killed after one line, and its successor reads
both. The second run must get the third and the fourth."""
from lab import *

KNOWN = ("restart-repeats-input", "did the lines")


def main(turn):
    Path("input").write_text("1\n2\n3\n4\n")
    Path("copy.sh").write_text('read a; [ -e killed ] || { touch killed; kill -9 $$; }; read b; echo $a $b >> done')
    if not FAULT:
        Path("killed").touch()
    run = f"'{HOLDFAST}' run --dir state -- sh copy.sh"
    shell(f"{{ {run} && {run}; }} < input")
    done = Path("done").read_text().split()
    promise(done == list("1234"), f"both runs exited 0, and did the lines {done}")
