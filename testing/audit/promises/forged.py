"""Forgeries of a real record that held. Each must break the rule that it is listed under."""

from collections.abc import Callable
from pathlib import Path

from history import History
from record import LOCK_CHAIN, SECOND, Line, Record
from verdict import judge

Forgery = Callable[[History], object]


def some(history: History, kind: str, having: str = "tag") -> Line:
    found = [request for request in history.confirmed(kind) if request.get(having)]
    return found[len(found) // 2]


def final(history: History) -> Line:
    return next(view for view in history.record.views if view["final"])


def backup(history: History) -> Line:
    return next(view for view in history.record.views if not view["final"])


def lose_call(history: History) -> None:
    call = some(history, "call")
    del final(history)["logs"][call["chain"]][call["index"] :]


def read_stale(history: History) -> None:
    look = some(history, "sums")
    look.update(began=look["began"] + SECOND, ended=look["ended"] + SECOND)


def call_early(history: History) -> None:
    call = some(history, "call")
    call.update(began=call["began"] + SECOND, ended=call["ended"] + SECOND)


def tear_backup(history: History) -> None:
    view = backup(history)
    view["began"] = 0
    del view["logs"][0][len(view["logs"][0]) // 2 :]


def repeat_number(history: History) -> None:
    series = final(history)["series"]
    series[2] = series[0] + 1


def lose_job(history: History) -> None:
    history.record.requests[0] = some(history, "call-push") | {"tag": 0}


def use_old_token(history: History) -> None:
    some(history, "locked")["under"] = history.logs[LOCK_CHAIN][0]


def arrive_late(history: History) -> None:
    some(history, "arrive", "mark")["began"] += 3 * SECOND


def lapse_for_nothing(history: History) -> None:
    release = some(history, "release")
    release["status"] = "HF_LAPSED"
    history.record.requests[release["under"]]["limit"] = 0
    history.record.lines["fault"].clear()


def keep_job(history: History) -> None:
    killed = history.record.lines["killed"][0]
    claim = some(history, "claim", "job") | {"tag": killed["program"] << 32, "ended": killed["at"], "job": 1}
    history.record.requests[claim["tag"]] = claim
    history.record.requests[0] = claim | {"tag": 0, "ended": killed["at"] + 6 * SECOND, "began": killed["at"]}


def answer_late(history: History) -> None:
    some(history, "call")["began"] -= 3 * SECOND
    del history.record.lines["fault"][:-1]


FORGERIES: list[tuple[str, str, Forgery]] = [
    ("saved", "a confirmed call is gone", lose_call),
    ("exactly-once", "a call is there twice", lambda it: it.logs[0].append(it.logs[0][0])),
    ("failures-leave-nothing", "a refused job is saved", lambda it: some(it, "complete").update(status="HF_LAPSED")),
    ("real-time", "a reader is a second behind", read_stale),
    ("real-time", "a call is ordered before its start", call_early),
    ("real-time", "a backup lacks what had returned", lambda it: backup(it).update(began=backup(it)["ended"] + SECOND)),
    ("one-moment", "one part of a backup is older", tear_backup),
    ("whole-values", "a block is corrupt", lambda it: it.record.add({"is": "torn", "what": "block", "where": 1})),
    ("pages", "a reader misses an add", lambda it: some(it, "sums")["sums"].__setitem__(0, 1)),
    ("pages", "a backup has a wrong page", lambda it: backup(it)["sums"].__setitem__(7, 1)),
    ("blocks", "a slot has an older list", lambda it: some(it, "blocks").update(found=1)),
    ("no-leak", "a live block cannot be reached", lambda it: final(it)["reached"].pop()),
    ("ordered-map", "a scan misses an entry", lambda it: some(it, "scan", "entries")["entries"].__delitem__(slice(2))),
    ("ordered-map", "a backup has a removed entry", lambda it: backup(it)["map"].extend([1, 1])),
    ("no-phantom", "two sections take one number", repeat_number),
    ("each-job-once", "a completed job is queued", lambda it: final(it)["queued"].append(some(it, "complete")["job"])),
    ("each-job-once", "a job is lost", lose_job),
    ("claims-come-back", "a dead worker's job stays out", lambda it: final(it)["drained"].pop()),
    ("one-holder", "a former holder commits", use_old_token),
    ("barrier", "a member passes before another arrives", arrive_late),
    ("statuses", "a call ends in doubt", lambda it: some(it, "call").update(status="HF_UNKNOWN")),
    ("needless-lapse", "a live worker loses its claim", lapse_for_nothing),
    ("back-in-time", "a killed worker's job is late", keep_job),
    ("two-seconds", "a call takes 3 s", answer_late),
]


def try_forgeries(folder: Path) -> dict[str, bool]:
    """Says of each forgery whether it was caught: its rule must be broken more often than in the true record."""
    true = judge(Record(folder)).broken
    caught = {}
    for rule, text, forge in FORGERIES:
        record = Record(folder)
        forge(History(record))
        caught[f"{rule}: {text}"] = len(judge(record).broken[rule]) > len(true[rule])
    return caught
