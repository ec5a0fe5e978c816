#!/usr/bin/env python3
"""Judges a run from its records alone: verdict.py FOLDER. Exits 1 if a rule is broken."""

import json
import sys
from pathlib import Path

from history import History
from record import Line, Record
from rules import RULES
from timing import back_in_time, statuses, two_seconds


def judge(record: Record) -> History:
    history = History(record)
    for miss in record.lines["miss"]:
        history.broken[miss["rule"]].append(miss["text"])
    for torn in record.lines["torn"]:
        history.broken["whole-values"].append(f"a try read a wrong {torn['what']} at {torn['where']}")
    if not history.logs:
        history.broken["not-vacuous"].append("there is no final view")
        return history
    history.check_chains()
    views = [view for view in record.views if history.is_true_view(view)]
    for rule in RULES:
        rule(history, views)
    for time_rule in (statuses, two_seconds, back_in_time):
        time_rule(history)
    history.figures.update({f"{kind}: HF_OK": len(history.confirmed(kind)) for kind in list(history.kinds)})
    history.figures["calls run in another program"] = sum(
        call["ran_in"] != call["tag"] >> 32 for call in history.confirmed("call") + history.confirmed("map-call")
    )
    history.figures["backups restored"] = len(record.views) - 1
    for figure in record.lines["figure"]:
        history.figures[figure["name"]] = max(history.figures[figure["name"]], figure["value"])
    return history


def summary(history: History) -> Line:
    return {
        "broken": {rule: {"times": len(texts), "such as": texts[:4]} for rule, texts in history.broken.items()},
        "requests": len(history.record.requests),
        "faults": [fault["text"] for fault in history.record.lines["fault"]],
        "figures": dict(sorted((+history.figures).items())),
    }


if __name__ == "__main__":
    verdict = summary(judge(Record(Path(sys.argv[1]))))
    print(json.dumps(verdict, indent=1))
    sys.exit(bool(verdict["broken"]))
