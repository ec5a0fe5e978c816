"""A restart of one node, and the death of another just after it."""

import re
import time

from .cluster import Cluster
from .processes import wait_for

GATE_MS = 2000
# Not node 0, which leads the root at first.
VICTIM = 1
SECOND_VICTIM = 0


def vote_and_kill(cluster: Cluster, limit_s: float) -> dict[str, float]:
    """The second node stays dead until the first has replayed, and at least for twice the gate."""
    node, second = cluster.nodes[VICTIM], cluster.nodes[SECOND_VICTIM]
    homes = len(cluster.leaders())
    node.kill()
    seen, began = len(node.log.read_text()), time.monotonic()
    node.start()

    def count(words: str) -> int:
        return len(set(re.findall(rf"{words} group=(.*) index", node.log.read_text()[seen:])))

    wait_for("the node to vote", limit_s, lambda: count("caught up") > homes)
    vote_s = time.monotonic() - began
    second.kill()
    is_deferred = "replays while it runs" in node.log.read_text()[seen:]
    still_replaying = homes + 1 - count("replayed") if is_deferred else 0
    wait_for("the replay", limit_s, lambda: not is_deferred or count("(?:replayed|copy installed)") > homes)
    whole_s = time.monotonic() - began
    time.sleep(2 * GATE_MS / 1000)
    second.start()
    wait_for("both nodes to catch up", limit_s, lambda: cluster.status()["healthy"])
    spills = node.log.read_text()[seen:].count("the replay spills")
    times = {"vote_s": round(vote_s, 2), "whole_s": round(whole_s, 2)}
    return times | {"replaying_at_kill": still_replaying, "spills": spills}
