"""A cluster goes back to a snapshot of level 2, or in the last two tries of level 3. Nothing that a program has cached may outlast that, nor may the
moment of its recent sections. In every second try the program has a read-only key, whose stamps recur."""
from cases.earlier_snapshots import PAST, WORDS, go_back, partial, read_in, stage
from lab import *

TRIES = 4


def main(turn: int) -> None:
    cluster, space = stage(level=2 + turn // 2, is_upgraded=False, key=["c.toml", "reader.toml"][turn % 2])
    begin_recent = partial(space.lib.hf_begin_recent, space.space, 600_000)
    with space:
        need(all(space.get(WORDS[:2]) == [2, 2] for _ in range([20, 300][turn % 2])), "the program lacks the second write")
        need(read_in(space, begin_recent, WORDS[:2]) == [2, 2], "its recent section lacks the second write")
        go_back(cluster)
        promise(space.get(WORDS[3:]) == PAST[3:], "the program does not read what the directory has")
        words = read_in(space, begin_recent, WORDS)
        promise(words == PAST, f"its recent section has read {words}")
        for _ in range(300):
            words = space.get(WORDS)
            promise(words == PAST, f"the program has read {words}")
