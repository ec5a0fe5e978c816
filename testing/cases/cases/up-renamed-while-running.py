"""The folder of a running `holdfast up` is renamed. A copy that is made after `down` is whole, and must start (turn 0).
One that is made under the old name while the nodes run may be torn, and must be refused or have every commit (turn 1)."""
from lab import *

TRIES = 2
KNOWN = ("up-renamed-while-running", "a copy")
RACE = True


def main(turn):
    name = "b" if FAULT else "a"
    shell(f"'{HOLDFAST}' up --dir a --detach")
    with Space("a/cluster.toml") as space:
        space.put([0], 1)
        if FAULT:
            time.sleep(3)  # the nodes have written their markers
            os.rename("a", "b")
        copy = "a" if FAULT and turn % 2 else "c"
        if turn % 2:
            attempt(f"cp -a {name} {copy}")  # a node may write a marker there first
        space.put([0], 2)
    shell(f"'{HOLDFAST}' down --dir {name}")
    if not turn % 2:
        shell(f"cp -a {name} {copy}")
    up = attempt(f"'{HOLDFAST}' up --dir {copy} --detach")
    promise(turn % 2 or up.returncode == 0, f"a copy from after `down` is refused: {last_line(up.stdout)}")
    if up.returncode == 0:
        with Space(f"{copy}/cluster.toml") as space:
            promise(space.get([0]) == [2], "a copy that was made while the nodes ran is served with no refusal")
