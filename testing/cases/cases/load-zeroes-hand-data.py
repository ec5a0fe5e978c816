"""looking-inside.md: "data may still be placed by hand, away from the heap", and room.md: it "stays, unless a block shared its
page and was freed later". Words are written by hand, one in each 64 KiB of the first 16 MiB but the first, while the heap is empty. Then a
load allocates 32 bytes, and commits (turn 0) or is dropped (turn 1). Each word outside that block's page must stay.
The control allocates in an ordinary section."""
from lab import *

KNOWN = ("load-zeroes-hand-data", "confirmed words are zero")
TRIES = 2
HF_LOAD = 4
WORDS = [nth * STRIPE + 2048 for nth in range(1, 256)]


def main(turn):
    cluster, block = Cluster(3, homes=3, space="8GiB").found(), ctypes.c_uint64()
    with Space(cluster.file) as space:
        space.put(WORDS, 77)
        section = ctypes.c_void_p()
        space.check(space.lib.hf_begin(space.space, HF_LOAD * FAULT, ctypes.byref(section)))
        space.check(space.lib.hf_alloc(section, ctypes.c_size_t(32), ctypes.c_uint64(0), ctypes.byref(block)))
        if turn == 0:
            space.check(space.lib.hf_commit(section))
        space.lib.hf_end(section)
        time.sleep(2)
    words = cluster.get(WORDS)
    need(words, "the words could not be read")
    lost = [at for at, word in zip(WORDS, words) if word != 77 and at // PAGE != (block.value - BASE) // PAGE]
    promise(not lost, f"a load of 32 bytes at {block.value - BASE:#x} {['committed', 'was dropped'][turn]}, "
                      f"and {len(lost)} confirmed words are zero, up to {max(lost, default=0):#x}")
