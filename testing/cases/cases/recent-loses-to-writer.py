"""For 30 s a read-only try does not lose to writers. A recent section takes over a moment that is two seconds old, and reads a word that
has been written since. In the control it has a moment of its own."""
from lab import *

KNOWN = ("recent-loses-to-writer", "ended with HF_CONFLICT")
TRIES = 3


def main(turn: int) -> None:
    def read_recently(offset: int, max_age_ms: int) -> str:
        section, word = ctypes.c_void_p(), ctypes.c_uint64()
        reader.check(reader.lib.hf_begin_recent(reader.space, max_age_ms, ctypes.byref(section)))
        status = reader.lib.hf_read(section, ctypes.c_uint64(BASE + offset), ctypes.byref(word), ctypes.c_size_t(8))
        status = status or reader.lib.hf_commit(section)
        reader.lib.hf_end(section)
        return reader.lib.hf_status_name(status).decode()

    cluster = Cluster(3, homes=3).found()
    with Space(cluster.file) as reader, Space(cluster.file) as writer:
        writer.put([STRIPE], 1)
        need(read_recently(0, 5000) == "HF_OK", "the first recent section failed")
        for value in range(2, 22):
            writer.put([STRIPE], value)
            time.sleep(0.1)
        status = read_recently(STRIPE, 5000 if FAULT else 1000)
    promise(status == "HF_OK", f"a recent section's first read ended with {status}")
