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
