"""backups.md: "The command's machine and the nodes must see the folder at the same path." They do, at /run/site/shared.
The command runs on the file server, where that path is a link to the exported folder. The nodes have it mounted there. `backup --to`
must write a point. In the control the server has a mount there too."""
from lab import *


def main(turn):
    shell("mkdir -p /run/site /run/export/shared")
    cluster = Cluster(3, homes=3)
    mounts = "mount -t tmpfs tmpfs /run/site && mkdir /run/site/shared && mount --bind /run/export/shared /run/site/shared && mount -t tmpfs tmpfs /run/export"
    for id in range(3):
        cluster.start(id, prefix=[*on(id), "unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh"])
    need(cluster.is_healthy(), "the new cluster did not become healthy")
    write_labelled(cluster, 2)
    shell("ln -s /run/export/shared /run/site/shared" if FAULT else "mkdir /run/site/shared && mount --bind /run/export/shared /run/site/shared")
    Path("/run/site/shared/probe").touch()
    for node in cluster.processes.values():
        shell(f"nsenter --mount --target {node.pid} test -w /run/site/shared/probe")

    done = cluster.command("backup --to /run/site/shared/backups")
    promise(done.returncode == 0, f"all see /run/site/shared, and yet: {last_line(done.stdout)}")
    promise(attempt(f"'{HOLDFAST}' restore --check --from /run/site/shared/backups").returncode == 0, "the point is not whole")
