"""A folder of `up` and its copy, which run at once."""
from lab import *


def stop_together(*prefix: str) -> None:
    """The copy runs under that prefix. `rsync` takes files of one name, size and second for equal. The control stops them in turn."""
    up, down = f"'{HOLDFAST}' up --nodes 1 --detach --dir", f"'{HOLDFAST}' down --dir"
    shell(f"{up} here && {down} here && cp -a here there && {' '.join(prefix)} {up} there && {up} here")
    with Space("here/program.toml", 60_000) as space:
        space.put([0], 1)
    time.sleep(1.2 - time.time() % 1)
    shell(f"{down} here {'&' if FAULT else '&&'} {down} there; wait")

    def looks(file: Path) -> tuple[int, int]:
        return file.stat().st_size, int(file.stat().st_mtime)

    pairs = [(file, Path("there/node0", file.name)) for file in Path("here/node0").iterdir()]
    skipped = [a.name for a, b in pairs if b.exists() and looks(a) == looks(b) and a.read_bytes() != b.read_bytes()]
    promise(not skipped, f"rsync would skip {skipped}")
