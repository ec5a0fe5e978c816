"""For 30 s a read-only try does not lose to writers, also after the nodes have gone back to snapshots while a program stayed
attached. That idle program still reports how far the lost past had got, and the homes then keep no old versions, for new programs either.
In the control the nodes only restart."""
from lab import *

KNOWN = ("go-back-stale-horizon", "read-only tries of a new program lost")
TRIES = 3


def reads_past_a_write(space: Space, offset: int) -> str:
    """One read-only try reads a word that was overwritten after it began."""
    section, word = ctypes.c_void_p(), ctypes.c_uint64()
    space.check(space.lib.hf_begin(space.space, 1, ctypes.byref(section)))

    def read(offset: int) -> int:
        return space.lib.hf_read(section, ctypes.c_uint64(BASE + offset), ctypes.byref(word), ctypes.c_size_t(8))

    space.check(read(0))
    space.put([offset], 7)
    time.sleep(0.3)
    status = read(offset)
    space.lib.hf_end(section)
    promise(status or word.value == 0, "a read-only try has seen a later write")
    return space.lib.hf_status_name(status).decode()


def main(turn: int) -> None:
    def restart(meanwhile: str) -> None:
        cluster.stop_all()
        shell(meanwhile)
        cluster.start_again(0, 1, 2)
        need(cluster.is_healthy(), "the cluster does not start again")

    os.environ["XDG_STATE_HOME"] = str(Path.cwd() / "state")
    cluster = Cluster(3, homes=3).found()
    time.sleep(1)
    restart("mkdir copies && cp -a c-? copies")
    with Space(cluster.file, 20_000) as resident:
        for value in range(3):  # The stamps leap at the end of each program.
            need(cluster.put([0], value) == "HF_OK", "a write failed")
            time.sleep(1)
        time.sleep(3)
        resident.put([0], 3)
        time.sleep(0.3)
        restart("rm -rf c-? *.founded state && mv copies/* ." if FAULT else "true")
        time.sleep(5)
        with Space(cluster.file) as newcomer:
            statuses = [reads_past_a_write(newcomer, nth * STRIPE) for nth in range(1, 21)]
    lost = statuses.count("HF_CONFLICT")
    promise(not lost, f"{lost} of 20 read-only tries of a new program lost to one write within 0.3 s")
