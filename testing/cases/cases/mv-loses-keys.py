"""A stopped folder of `up` is moved between two mounts of one file system, which copies it. Its keys must stay. The control renames it."""
from lab import *


def main(turn: int) -> None:
    shell("mkdir volume one two" + " && mount --bind volume one" * FAULT)
    shell(f"'{HOLDFAST}' up --dir one/state --nodes 1 --detach && '{HOLDFAST}' down --dir one/state")
    before = Path("one/state/program.toml").read_text()
    shell(f"mv one/state two && '{HOLDFAST}' up --dir two/state --detach && '{HOLDFAST}' down --dir two/state")
    promise(Path("two/state/program.toml").read_text() == before, "the moved folder has new keys")
