"""A removal from an ordered map, outside a load, needs no free memory, and frees go on in a full node.

A map is built, and other data then fills the nodes' memory. Ordinary sections must be able to remove every key, from the highest down.
In the first try a load builds the map, and in the second 200 threads insert ascending keys, which makes its last leaf wide.
In the control an ordinary section builds the first, and one thread the second."""
from lab import *

SHARE, TRIES = 0.3, 2


def main(turn):
    options = ["--memory-limit", "64MiB", "--memory-budget", "32MiB", "--log-limit", "64MiB"]
    cluster = Cluster(3, homes=1, options=options).found()
    way = [["section", "load"], ["thread", "threads"]][turn][FAULT]
    words = shell(f"{build_c('removal-in-full-home.c')} {cluster.file} {way}")
    say(words)
    filled, refused, keys, refusal = words.strip().split(maxsplit=3)
    need(int(filled) >= 8, f"only {filled} MiB fitted")
    promise(refused == "0", f"{refused} of {keys} removals ({way}) were refused, as {refusal}")
