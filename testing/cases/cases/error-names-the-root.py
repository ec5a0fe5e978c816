"""A section has its stamp when three of five nodes die, and then waits for a home. No home can come back without the root, so the error
must name that. In the control all nodes live."""
from lab import *


def main(turn: int) -> None:
    cluster = Cluster(5, homes=5).found()
    space, word = Space(cluster.file, 60_000), ctypes.create_string_buffer(8)
    space.put([0], 1)
    section = ctypes.c_void_p()
    space.lib.hf_set_timeout_ms(space.space, 10_000)
    space.check(space.lib.hf_begin(space.space, 0, ctypes.byref(section)))

    def read(offset: int) -> int:
        return space.lib.hf_read(section, ctypes.c_uint64(BASE + offset), word, ctypes.c_size_t(8))

    space.check(read(0))
    if FAULT:
        cluster.kill(2, 3, 4)
    is_refused = read(2 * STRIPE) != 0
    need(is_refused == FAULT, "the read was refused with all nodes up, or answered without them")
    words = space.lib.hf_last_error().decode()
    promise(not FAULT or words.startswith("the root"), f"the error says: {words}")
