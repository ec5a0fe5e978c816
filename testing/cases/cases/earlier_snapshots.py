"""This process stays attached while a cluster goes back to a copy of its directory that an earlier release has left. With one node, the terms
that follow are the same both times."""
from collections.abc import Callable
from functools import partial

from lab import *

WORDS = [nth * STRIPE for nth in range(4)]
PAST = [1 if FAULT else 2] * 4


def stage(level: int, is_upgraded: bool, key: str = "c.toml") -> tuple[Cluster, Space]:
    """The words are 1 in the copy, which is of this level, and 2 now. A copy of level 3 knows the epoch of this process."""
    os.environ["XDG_STATE_HOME"] = str(Path.cwd() / "state")
    use(third_release() if level == 2 else previous_release())
    cluster = Cluster(1, homes=4, replicas=1).found()
    need(within(60, lambda: cluster.status()["level"] == level), f"the new cluster did not reach level {level}")
    need(cluster.command("grant read-only --out reader.toml").returncode == 0, "the grant failed")
    need(cluster.put(WORDS, 1) == "HF_OK", "the first write failed")
    use(PROJECT)
    space = Space(key, 60_000) if level == 3 else None
    cluster.stop_all()
    shell(f"cp -a {cluster.dir(0)} copy")
    cluster.found()
    space = space or Space(key, 60_000)
    if is_upgraded:
        need(cluster.command("upgrade --finish").returncode == 0, "the upgrade failed")
    need(cluster.put(WORDS, 2) == "HF_OK", "the second write failed")
    return cluster, space


def go_back(cluster: Cluster) -> None:
    """In the control the node only restarts."""
    cluster.stop_all()
    if FAULT:
        shell(f"rm -rf {cluster.dir(0)} *.founded state && mv copy {cluster.dir(0)}")
    cluster.found()


def read_in(space: Space, begin: Callable[[object], int], offsets: list[int]) -> list[int]:
    """One try of a section, whose address `begin` is given."""
    section, words = ctypes.c_void_p(), [ctypes.c_uint64() for _ in offsets]
    space.check(begin(ctypes.byref(section)))
    try:
        for offset, word in zip(offsets, words):
            space.check(space.lib.hf_read(section, ctypes.c_uint64(BASE + offset), ctypes.byref(word), ctypes.c_size_t(8)))
        space.check(space.lib.hf_commit(section))
    finally:
        space.lib.hf_end(section)
    return [word.value for word in words]


def keep_a_snapshot_open(level: int, is_upgraded: bool) -> Refused | None:
    """Returns why it could not be read afterwards."""
    (cluster, space), snapshot = stage(level, is_upgraded), ctypes.c_void_p()
    with space:
        begin = partial(space.lib.hf_begin_snapshot, snapshot)
        space.check(space.lib.hf_snapshot_take(space.space, 600_000, ctypes.byref(snapshot)))
        need(read_in(space, begin, WORDS[:1]) == [2], "the snapshot lacks the second write")
        go_back(cluster)
        promise(cluster.get(WORDS) == PAST, "a new program does not read what the directory has")
        space.lib.hf_set_timeout_ms(space.space, 10_000)
        try:
            words = read_in(space, begin, WORDS)
            promise(words == [2] * 4, f"the snapshot has read two pasts: {words}")
        except Refused as refusal:
            say(refusal)
            return refusal
        finally:
            space.lib.hf_snapshot_free(snapshot)
    return None
