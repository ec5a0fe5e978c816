"""The rules for each kind of data. Each replays the requests that took effect, and compares what readers got."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice

from history import History
from record import (
    BATCH,
    BLOCK_CHAINS,
    LOCK_CHAIN,
    MAP_CHAINS,
    PAGE_CHAINS,
    PHASE,
    SLOTS,
    STREAMS,
    WORD,
    Line,
    has_failed,
    mix,
)


def lengths(view: Line, first_chain: int) -> list[int]:
    return [len(log) for log in view["logs"][first_chain : first_chain + STREAMS]]


def pages(history: History, views: list[Line]) -> None:
    # For each page and stream: the indexes of its writes, and what the stream adds to the page's sum after each.
    writes: dict[int, dict[int, tuple[list[int], list[int]]]] = defaultdict(lambda: defaultdict(lambda: ([], [0])))
    added: Counter[tuple[int, int]] = Counter()
    for stream in range(STREAMS):
        for index, request in enumerate(history.chains[PAGE_CHAINS + stream]):
            for page in request["pages"]:
                added[page, stream] += request["tag"]
                writes[page][stream][0].append(index)
                writes[page][stream][1].append(added[page, stream] + request["tag"])

    def total(page: int, counts: list[int]) -> int:
        streams = writes.get(page, {}).items()
        return sum(sums[bisect_left(indexes, counts[stream])] for stream, (indexes, sums) in streams) & WORD

    for look in history.confirmed("sums"):
        if history.is_one_moment(look, PAGE_CHAINS, look["counts"]):
            expected = [total(page, look["counts"]) for page in look["pages"]]
            history.expect(look["sums"] == expected, "pages", look, "read other sums than were written")
    for view in views:
        counts = lengths(view, PAGE_CHAINS)
        wrong = [page for page, found in enumerate(view["sums"]) if found != total(page, counts)]
        history.expect(not wrong, "pages", view, f"has {len(wrong)} wrong pages, such as {wrong[:3]}")


def blocks(history: History, views: list[Line]) -> None:
    for stream in range(STREAMS):
        slots = [0] * SLOTS
        for request in history.chains[BLOCK_CHAINS + stream]:
            last = slots[request["slot"]]
            history.expect(request.get("found", last) == last, "blocks", request, "found other blocks than were there")
            history.figures["blocks larger than the first space"] += request["huge"]
            slots[request["slot"]] = request["tag"]
    for view in views:
        slots = [0] * (STREAMS * SLOTS)
        for request in history.effects(view, "blocks"):
            slots[(request["chain"] - BLOCK_CHAINS) * SLOTS + request["slot"]] = request["tag"]
        history.expect(view["slots"] == slots, "blocks", view, "has other blocks than were written")
        history.expect(sorted(view["reached"]) == view["live"], "no-leak", view, "has a leaked or a dangling block")


def ordered_map(history: History, views: list[Line]) -> None:
    ever = []  # Each key that was inserted, with its writer, its stream, and the index of its insertion.
    for stream in range(STREAMS):
        chain = history.chains[MAP_CHAINS + stream]
        for index, request in enumerate(chain):
            removes = index // PHASE % 2
            had = [chain[index - PHASE]["tag"] if removes else 0] * BATCH
            history.expect(request.get("had", had) == had, "ordered-map", request, "met other entries than were there")
            batch = index // (2 * PHASE) * PHASE + index % PHASE
            for member in range(0 if removes else BATCH):
                low = stream << 28 | batch * BATCH + member
                ever.append(((mix(low) >> 32 if stream % 2 else batch) << 32 | low, request["tag"], stream, index))
    ever.sort()

    def entries(counts: list[int], low: int, high: int, step: int) -> Iterator[int]:
        for at in range(bisect_left(ever, (low,)), bisect_left(ever, (high,)))[::step]:
            key, tag, stream, index = ever[at]
            if index < counts[stream] <= index + PHASE:
                yield from (key, tag)

    for look in history.confirmed("scan"):
        if history.is_one_moment(look, MAP_CHAINS, look["counts"]):
            found = entries(look["counts"], look["low"], look["high"], -1 if look["descending"] else 1)
            is_right = look["entries"] == list(islice(found, 2 * look["limit"]))
            history.expect(is_right, "ordered-map", look, "got another range than was there")
            history.figures["entries scanned"] += len(look["entries"]) // 2
    for view in views:
        is_right = view["map"] == list(entries(lengths(view, MAP_CHAINS), 0, WORD, 1))
        history.expect(is_right, "ordered-map", view, "has other entries than were written")


def series(history: History, views: list[Line]) -> None:
    for view in views:
        numbers, tags = [key >> 32 for key in view["series"][::2]], view["series"][1::2]
        history.expect(numbers == list(range(len(numbers))), "no-phantom", view, "has a number twice, or lacks one")
        effects = history.effects(view, "series")
        history.expect(sorted(tags) == sorted(it["tag"] for it in effects), "ordered-map", view, "has another series")
        number_of = dict(zip(tags, numbers, strict=True))
        for request in effects:
            is_right = "number" not in request or request["number"] == number_of.get(request["tag"])
            history.expect(is_right, "no-phantom", request, "got another number than it saved")


def jobs(history: History, views: list[Line]) -> None:
    for view in views:
        left = view["queued"] + view["claimed"]
        found = Counter(left + [it["job"] for it in history.effects(view, "complete")])
        pushed = {it["tag"] for it in history.effects(view, "push")}
        must = pushed | {it["tag"] for it in history.confirmed("call-push") if it["ended"] < view["began"]}
        calls = history.kinds["call-push"]
        may = pushed | {it["tag"] for it in calls if it["began"] < view["ended"] and not has_failed(it)}
        twice = [job for job, times in found.items() if times > 1]
        history.expect(not twice, "each-job-once", view, f"has jobs {twice[:3]} twice")
        history.expect(must <= set(found) <= may, "each-job-once", view, "has lost a job, or has one never pushed")
        history.expect(sorted(view["drained"]) == sorted(left), "claims-come-back", view, "did not give its jobs out")
        history.expect(view["got_lock"], "claims-come-back", view, "kept a departed program's lock")
        history.figures["claims left by departed programs"] += len(view["claimed"])
    claims = defaultdict(list)
    for claim in history.confirmed("claim"):
        claims[claim["job"]].append(claim)
    for complete in history.confirmed("complete"):
        mine = history.record.requests[complete["under"]]
        is_last = all(other["began"] < mine["ended"] for other in claims[complete["job"]])
        history.expect(is_last, "each-job-once", complete, "was accepted though its job was claimed again")


def lock(history: History, views: list[Line]) -> None:
    holder = None
    for request in history.chains[LOCK_CHAIN]:
        if request["kind"] == "acquire":
            history.figures["locks taken back"] += holder is not None
            holder = request["tag"]
            continue
        history.expect(request["under"] == holder, "one-holder", request, "committed without the lock")
        if request["kind"] == "unlock":
            holder = None


def barrier(history: History, views: list[Line]) -> None:
    members = set()
    for join in history.confirmed("join"):
        if member := tuple(join.get("member", ())):
            history.expect(member not in members and member[1] < STREAMS, "barrier", join, "got a rank that is taken")
            members.add(member)
    history.figures["starts of the barrier"] = len({generation for generation, _ in members})
    arrivals = {(it["mark"], it["rank"]): it["began"] for it in history.kinds["arrive"] if not has_failed(it)}
    for wait in history.confirmed("wait"):
        if wait["marks"]:
            last = max(arrivals.get((wait["mark"], rank), math.inf) for rank in range(STREAMS))
            history.expect(last < wait["ended"] and min(wait["marks"]) >= wait["mark"], "barrier", wait, "passed early")
            history.figures["passes of the barrier"] += 1


RULES = [pages, blocks, ordered_map, series, jobs, lock, barrier]
