"""A copy of the folder of `holdfast up` has all its commits, or is refused.

The trigger: the copying is cut short before the digests, the markers and the nodes' directories. In the control it has the digests."""
from lab import *

KNOWN = ("copy-without-digests", "the copy serves [0]")


def main(turn):
    shell(f"'{HOLDFAST}' up --dir original --nodes 1 --detach")
    with Space("original/cluster.toml", timeout_ms=60_000) as space:
        space.put([MIB], 7)
    shell(f"'{HOLDFAST}' down --dir original; mkdir copy; cp -a original/*.toml original/up.json copy")
    if not FAULT:
        shell("cp -a original/up.digests-* copy")
    if attempt(f"'{HOLDFAST}' up --dir copy --detach").returncode == 0:
        with Space("copy/cluster.toml", timeout_ms=60_000) as space:
            found = space.get([MIB])
        promise(found == [7], f"the copy serves {found}, where the original has [7]")
