"""The folder lies on a share that everybody may write to and that refuses chmod, as SMB mounts and `bindfs --chmod-deny` do.
`backup --out` works there, and so must `backup --to`. The control's share allows chmod."""
from lab import *

KNOWN = ("share-without-chmod", "Operation not permitted")


def main(turn):
    cluster = Cluster(3, homes=3).found()
    write_labelled(cluster, 2)
    Path("share").mkdir()
    Path("share").chmod(0o777)
    command = f"env {preload('share-without-chmod.c') * FAULT} '{HOLDFAST}' backup --cluster {cluster.file}"
    shell(f"{command} --out share/file")
    done = attempt(f"{command} --to share")
    promise(done.returncode == 0, f"{last_line(done.stdout)}, and it left {[it.name for it in Path('share').glob('parts-*')]}")
    promise(attempt(f"'{HOLDFAST}' restore --check --from share").returncode == 0, "the point is not whole")
