"""A folder of `up` and its copy, which run at once."""
import filecmp
from lab import *


def sync(source: Path, target: Path, trusts_times: bool) -> None:
    """As `rsync -a --delete`, with `--checksum` or without. The times of files of one name and size are taken to be equal."""
    for old in list(target.iterdir()):
        if not (source / old.name).exists():
            old.unlink()
    for file in source.iterdir():
        copy = target / file.name
        if file.is_dir():
            sync(file, copy, trusts_times)
        elif not (trusts_times and source.name == "node0" and copy.exists() and copy.stat().st_size == file.stat().st_size):
            copy.unlink(missing_ok=True)
            shutil.copy2(file, copy)


def stop_together(*prefix: str) -> None:
    """The copy runs under that prefix, and the original is then copied over it. The control compares the files' contents."""
    up, down = f"'{HOLDFAST}' up --nodes 1 --detach --dir", f"'{HOLDFAST}' down --dir"
    shell(f"{up} here && {down} here && cp -a here there && {' '.join(prefix)} {up} there && {up} here")
    with Space("here/program.toml", 60_000) as space:
        space.put([0], 1)
    shell(f"{down} here & {down} there; wait")
    sync(Path("here"), Path("there"), trusts_times=FAULT)
    skipped = [it.name for it in Path("here/node0").iterdir() if not filecmp.cmp(it, Path("there/node0", it.name), shallow=False)]
    need(bool(skipped) == FAULT, f"the copy skipped {skipped}")
    if skipped:
        done = attempt(f"{up} there")
        promise(done.returncode and any(f"{name} differs" in done.stdout for name in skipped), f"rsync skipped {skipped}, and `up` said: {done.stdout}")
        sync(Path("here"), Path("there"), trusts_times=False)
    shell(f"{up} there")
    with Space("there/program.toml", 60_000) as space:
        promise(space.get([0]) == [1], "the whole copy lacks a commit")
