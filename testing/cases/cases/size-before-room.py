"""A program that sees its space grow at once allocates a block that needs the new room. The control first waits for the command."""
import threading
from lab import *

GIB = 1 << 30


def main(turn):
    cluster = Cluster(3, 3).found()
    with Space(cluster.file, timeout_ms=60_000) as space:
        lib, block = space.lib, ctypes.c_uint64()
        lib.hf_space_bytes.restype = ctypes.c_uint64
        command = threading.Thread(target=cluster.command, args=["grow --space 8GiB"], daemon=True)
        command.start()
        promise(within(60, lambda: lib.hf_space_bytes(space.space) == 8 * GIB, every=0.001), "the space did not grow")
        if not FAULT:
            command.join()
        try:
            space.run(lambda section: lib.hf_alloc(section, ctypes.c_size_t(2 * GIB), ctypes.c_uint64(0), ctypes.byref(block)))
        except Refused as refusal:
            promise(False, f"an empty space of 8 GiB refused a block of 2 GiB: {refusal}")
        command.join()
