"""No step waits past the timeout. While all nodes are paused, a program with a timeout of 3 s keeps retrying a recent section.
In the control it is an ordinary read-only section."""
from lab import *

TIMEOUT_S = 3


def main(turn: int) -> None:
    cluster = Cluster(3, homes=3).found()
    with Space(cluster.file, TIMEOUT_S * 1000) as space:
        lib, section, word, slowest = space.lib, ctypes.c_void_p(), ctypes.c_uint64(), 0.0
        for value in range(100):  # The program learns the usual round trip.
            space.put([STRIPE], value)
            time.sleep(0.02)
        space.check(lib.hf_begin_recent(space.space, 100, ctypes.byref(section)) if FAULT else lib.hf_begin(space.space, 1, ctypes.byref(section)))
        cluster.send(signal.SIGSTOP, 0, 1, 2)
        for _ in range(4):
            need(lib.hf_read(section, ctypes.c_uint64(BASE), ctypes.byref(word), ctypes.c_size_t(8)), "a read succeeded without the nodes")
            began = time.monotonic()
            status = lib.hf_status_name(lib.hf_retry(section)).decode()
            slowest = max(slowest, time.monotonic() - began)
            say(f"hf_retry: {status} after {time.monotonic() - began:.2f} s")
        cluster.send(signal.SIGCONT, 0, 1, 2)
        lib.hf_end(section)
    promise(slowest < TIMEOUT_S + 0.5, f"hf_retry took {slowest:.1f} s with a timeout of {TIMEOUT_S} s")
