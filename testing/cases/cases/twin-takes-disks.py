"""Two folders are made in the same instant. A run with `--disks` saves in one, which is copied into the other and gives that its path.
The copy must found a cluster of its own. In the control the folders are made apart."""
from lab import *


def are_twins() -> bool:
    born = shell(f"rm -rf state twin; {'mkdir state twin' if FAULT else 'mkdir state; sleep 0.1; mkdir twin'}; stat -c %w state twin")
    return len(set(born.splitlines())) == 1


def run() -> str:
    shell(f"'{HOLDFAST}' run --dir state --disks disks -- true")
    return json.loads(Path("state/run.json").read_text())["cluster"]["name"]


def main(turn: int) -> None:
    need(within(10, lambda: are_twins() == FAULT), "the folders were not made in one instant")
    original = run()
    shell("cp -a state/. twin; mv state aside; mv twin state")
    promise(run() != original, "the copy went on from the original's disks")
