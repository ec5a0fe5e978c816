#!/usr/bin/env python3
"""Shows that the judge can fail: it must pass a small true record, and name the rule that each forgery of it breaks."""
import sys

from judge import SECOND, Judge

X, Y, BELL, URGENT, IDLE = 0, 1, 2, 10, 11
CREATE, BOTH, PANICS, POP, RING, READ, CALL, UNDONE, RUN, SLEEP, DIES = (1 << 32 | n for n in range(11))
BACKUP, SALVAGE, LAST = 2 << 32, 3 << 32, 4 << 32


def section(tag, began, fate, reads=(), writes=(), error=None, **more):
    began, ended = began * SECOND, (began + 1) * SECOND
    return {("try", tag): {"began": began, "reads": list(reads), "writes": list(writes), **more},
            ("end", tag): {"fate": fate, "error": error, "since": began, "ended": ended}}


def true_record():
    """The lines, by their kind and tag."""
    first = [[X, 0, CREATE, ""], [Y, 0, CREATE, ""], [BELL, 0, CREATE, "even"], [URGENT, 0, CREATE, "exact"], [IDLE, 0, CREATE, "exact"]]
    second = [[X, 1, BOTH, ""], [Y, 1, BOTH, ""], *first[2:]]
    last = [[X, 2, RUN, ""], [Y, 2, DIES, ""], [BELL, 1, RING, "odd"], [URGENT, 1, POP, "map"], first[4]]
    no_leak = lambda: {"leaked": [], "dangling": []}
    return {
        **section(CREATE, 1, "saved", writes=[[key, 0, place, key] for key, _, _, place in first]),
        **section(BOTH, 3, "saved", first[:2], [[X, 1, "", 0], [Y, 1, "", 0]]),
        **section(PANICS, 5, "dropped", second[:1], [[X, 2, "", 0]], "PlannedPanic"),
        **section(READ, 7, "read", second[:2]),
        **section(POP, 9, "saved", first[3:4], [[URGENT, 1, "map", 0]], popped=["exact", URGENT]),
        ("sleep", SLEEP): {"place": "odd", "began": 2 * SECOND},
        **section(RING, 11, "saved", first[2:3], [[BELL, 1, "odd", 0]]),
        ("wake", SLEEP): {"ended": 13 * SECOND},
        ("call", CALL): {"began": 13 * SECOND},
        ("poisoned", 1): {"call": CALL},
        ("poisoned", 2): {"call": CALL},
        ("try", UNDONE): {"call": CALL, "reads": second[:1], "writes": [[X, 2, "", 0]]},
        ("try", RUN): {"call": CALL, "reads": second[:1], "writes": [[X, 2, "", 0]]},
        ("called", CALL): {"run": RUN, "error": None, "ended": 14 * SECOND},
        ("try", DIES): {"began": 15 * SECOND, "reads": second[1:2], "writes": [[Y, 2, "", 0]]},
        ("fault", 0): {"began": 16 * SECOND, "ended": 19 * SECOND, "single": False, "victims": [], "text": "all die"},
        ("down", 0): {"began": 17 * SECOND, "ended": 18 * SECOND},
        **section(LAST, 30, "read", last, whole=no_leak()),
        **section(BACKUP, 40, "read", second, whole=no_leak()),
        ("backup", 0): {"program": 2, "began": 6 * SECOND, "ended": 8 * SECOND},
        **section(SALVAGE, 50, "read", second[:2]),
        ("salvage", 0): {"program": 3, "began": 12 * SECOND},
    }


def forged(changes):
    """Each change is (kind, tag, fields). With None for the fields, the line goes."""
    record = true_record()
    for kind, tag, fields in changes:
        record[kind, tag] = fields and record.get((kind, tag), {}) | fields
    return [{"is": kind, "tag": tag, **fields} for (kind, tag), fields in record.items() if fields]


def rereads(tag, index, *reads):
    old = true_record()["try", tag]["reads"]
    return "try", tag, {"reads": old[:index] + list(reads) + old[index + 1:]}


FORGERIES = [
    ("whole-values", "a torn read", [rereads(READ, 0, [X, 1, 0, ""])]),
    ("whole-values", "an entry in the wrong collection", [rereads(LAST, 3, [URGENT, 1, POP, "array"])]),
    ("failed-tries-leave-nothing", "a panic leaves its write", [rereads(READ, 0, [X, 2, PANICS, ""])]),
    ("no-lost-update", "two tries save one version", [("end", PANICS, {"fate": "saved", "error": None})]),
    ("one-order", "half a section, with no help from real time", [rereads(READ, 1, [Y, 0, CREATE, ""]), ("try", READ, {"began": 3 * SECOND})]),
    ("one-order", "a stale read", [("try", READ, {"reads": [[X, 0, CREATE, ""]]})]),
    ("one-order", "a stale read by a try that fails", [("try", PANICS, {"reads": [[X, 0, CREATE, ""]]})]),
    ("one-order", "a read from the future", [rereads(READ, 0, [X, 2, RUN, ""])]),
    ("saved", "a confirmed write is gone", [rereads(LAST, 2, [BELL, 0, CREATE, "even"])]),
    ("saved", "a backup lacks a commit that had returned", [("backup", 0, {"began": 11 * SECOND, "ended": 12 * SECOND})]),
    ("one-order", "a backup is not of one moment", [rereads(BACKUP, 2, [BELL, 1, RING, "odd"]), ("backup", 0, {"ended": 20 * SECOND})]),
    ("each-entry-once", "an entry is lost", [rereads(LAST, 4)]),
    ("each-entry-once", "an entry is doubled", [rereads(LAST, 4, *2 * [[IDLE, 0, CREATE, "exact"]])]),
    ("no-leak", "a block that nothing points to", [("try", LAST, {"whole": {"leaked": [64], "dangling": []}})]),
    ("most-urgent", "a pop passes over an entry", [("try", POP, {"popped": ["exact", IDLE + 1]})]),
    ("most-urgent", "a pop finds nothing", [("try", POP, {"popped": ["exact", None]})]),
    ("calls-exactly-once", "the output is from another run", [("called", CALL, {"run": UNDONE})]),
    ("calls-exactly-once", "the output is from no run", [("called", CALL, {"run": READ})]),
    ("calls-exactly-once", "a failed call takes effect", [("called", CALL, {"run": None, "error": "Unavailable"})]),
    ("calls-exactly-once", "a dead caller's call takes effect twice", [
        ("called", CALL, None), ("try", UNDONE, {"reads": [[X, 2, RUN, ""]], "writes": [[X, 3, "", 0]]}), rereads(LAST, 0, [X, 3, UNDONE, ""])]),
    ("two-executors-at-most", "a third executor dies", [("poisoned", 3, {"call": CALL})]),
    ("statuses", "an error without a cause", [("end", PANICS, {"error": "Invalid"})]),
    ("statuses", "a refusal with no fault", [("end", PANICS, {"error": "Unavailable"})]),
    ("no-majority-no-commit", "a commit while all are down", [("down", 0, {"began": 2 * SECOND})]),
    ("salvage", "a salvage lacks an old commit", [rereads(SALVAGE, 0, [X, 0, CREATE, ""])]),
    ("salvage", "a salvage makes a value up", [rereads(SALVAGE, 0, [IDLE, 0, 0, ""])]),
    ("two-seconds", "a slow section", [("end", READ, {"since": 5 * SECOND})]),
    ("two-seconds", "a slow call under a single fault", [("called", CALL, {"ended": 17 * SECOND}), ("fault", 0, {"single": True})]),
    ("wakes", "a sleeper wakes late", [("wake", SLEEP, {"ended": 21 * SECOND})]),
    ("wakes", "a sleeper never wakes", [("wake", SLEEP, None), ("end", READ, {"since": None, "ended": 25 * SECOND})]),
    ("recovers", "the driver's own finding", [("miss", 0, {"rule": "recovers", "text": "never healthy"})]),
]


def main():
    failures = [f"the true record breaks {rule}: {cases}" for rule, cases in Judge(forged([])).broken.items()]
    for rule, story, changes in FORGERIES:
        if rule not in (broken := Judge(forged(changes)).broken):
            failures.append(f"{story}: the judge found {list(broken)}, and not {rule}")
    print("\n".join(failures) or f"The true record passed, and all {len(FORGERIES)} forgeries were caught.")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
