"""Checkpoints with damaged pages, for a salvage."""
from contextlib import suppress
from lab import *

MIBS = 128


def damage(folder, pages):
    for path, data in files_in(folder):
        places = [found.end() for found in re.finditer(rb"<kept (\d{7})>", data) if int(found[1]) in pages]
        if places and path.name.startswith("checkpoint"):
            data = bytearray(data)
            for at in places:
                data[at] ^= 1
            path.write_bytes(data)


def answering(cluster: Cluster) -> list[int]:
    with suppress(json.JSONDecodeError):
        return [node["id"] for node in cluster.status()["nodes"] if node["state"] == "up"]
    return []


def is_checkpointed(folder: Path) -> bool:
    """Whether a checkpoint has the last page, and no log has any."""
    with suppress(FileNotFoundError):
        holders = [(path.name, data) for path, data in files_in(folder) if b"<kept " in data]
        return all(name.startswith("checkpoint") for name, _ in holders) and any(label(MIBS * MIB // PAGE - 1) in data for _, data in holders)
    return False


def is_logged(folder: Path) -> bool:
    with suppress(FileNotFoundError):
        return any(b"<kept " in data for path, data in files_in(folder) if not path.name.startswith("checkpoint"))
    return True


def checkpointed_cluster(mibs: int) -> Cluster:
    """Three nodes, whose labelled pages are in no log."""
    cluster = Cluster(3, homes=1, options=["--log-limit", "16MiB"]).found()
    write_labelled(cluster, mibs)
    with Space(cluster.file, 20_000) as space:
        for _ in range(200):
            space.write([mibs * MIB], os.urandom(MIB))
    need(within(60, lambda: not any(is_logged(cluster.dir(node)) for node in range(3))), "the logs still have the data")
    return cluster


def start_salvage(cluster: Cluster, link: str) -> None:
    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for node in range(3):
        shell(f"{' '.join(on(node))} tc qdisc add dev eth0 root tbf {link}")
        cluster.start(node)
    need(within(120, lambda: answering(cluster) == [0, 1, 2]), "the salvage's nodes did not start")
