#!/usr/bin/env python3
"""Falsifies a good record in one way after another, and fails unless check.py names the rule that each breaks.

Takes check.py's arguments. The faults must include a pause or a cut of a recorder that lasted over 5 s."""

import copy
import sys

from check import CONFLICT, GROUPS, OK, SECOND, SHARED, Check, Outcome, Record, arguments, read_faults


def some(record, wanted):
    found = [t for t in record.tries.values() if wanted(t)]
    return found[len(found) // 2]


def transfer(record):
    return some(record, lambda t: t.kind == "transfer" and t.status == OK)


def snapshot(record):
    return some(record, lambda t: t.counters != [] and t.status == OK)


def final(record):
    return max((t for t in record.tries.values() if len(t.reads) > SHARED), key=lambda t: t.begin)


def previous(record, key, value):
    return record.tries[value.writer].reads[key]


def long_silence(faults):
    return next(f for f in faults if "processes" in f and f["lifted"] - f["in_force"] > 5 * SECOND)


def lose_the_last_write(record, faults):
    reads = final(record).reads
    reads[0] = previous(record, 0, reads[0])


def tear_a_value(record, faults):
    reads = snapshot(record).reads
    reads[0] = reads[0]._replace(balance=reads[0].balance + 1)


def show_half_a_section(record, faults):
    reads = snapshot(record).reads
    reads[0] = previous(record, 0, reads[0])


def show_half_a_section_to_a_failed_try(record, faults):
    writer = transfer(record)
    new, old = list(writer.writes)[:2]
    failed = some(record, lambda t: t.status == CONFLICT and not t.read_only and not t.call)
    failed.reads = {new: writer.writes[new], old: writer.reads[old]}


def add_twice(record, faults):
    snapshot(record).counters[0] += 1


def commit_a_retried_body_twice(record, faults):
    twin = copy.copy(some(record, lambda t: t.kind == "run" and t.status == OK))
    twin.tag = 1
    record.tries[twin.tag] = twin


def apply_a_refused_try(record, faults):
    transfer(record).status = CONFLICT


def read_a_consistent_past(record, faults):
    reader = snapshot(record)
    reader.begin += SECOND // 2
    reader.end += SECOND // 2


def show_a_failed_writer_the_past(record, faults):
    writer = transfer(record)
    failed = some(record, lambda t: t.status == CONFLICT and not t.read_only and not t.call)
    failed.reads = dict(writer.reads)
    failed.begin = writer.end + SECOND // 2


def deny_a_commit(record, faults):
    t = transfer(record)
    record.outcomes.append(Outcome(t.tag, t.end, t.end, CONFLICT))


def commit_across_a_fence(record, faults):
    fault = long_silence(faults)
    some(record, lambda t: t.process in fault["processes"] and t.id and t.worked < fault["in_force"] < t.sent).status = OK


def never_rejoin(record, faults):
    fault = long_silence(faults)
    record.sections = [s for s in record.sections if s.process not in fault["processes"] or s.begin < fault["begin"]]


def keep_an_orphans_locks(record, faults, wanted=lambda t: t.kind == "transfer"):
    fault = long_silence(faults)
    orphan = some(record, lambda t: t.process in fault["processes"] and wanted(t) and t.id and t.sent < fault["begin"])
    orphan.end = fault["end"]
    for t in record.tries.values():
        if fault["begin"] < t.begin < fault["begin"] + 5 * SECOND:
            t.reads.pop(next(iter(orphan.writes)), None)
            t.counters = []


def stall_a_section(record, faults):
    first = next(s for s in record.sections if s.kind == "transfer")
    record.sections.append(first._replace(begin=first.end - 2 * SECOND - 1))


def commit_at_a_lost_home(record, faults):
    faults[0]["lost_homes"] = [0]


def saved_run(record):
    return some(record, lambda t: t.call and t.status == OK and t.reads.keys() in GROUPS)


def hand_over_another_calls_output(record, faults):
    record.calls[saved_run(record).call].output += 1


def save_a_run_that_was_undone(record, faults):
    saved_run(record).status = CONFLICT


def show_half_a_call_to_an_undone_run(record, faults):
    reads = some(record, lambda t: t.call and t.status != OK and t.reads.keys() in GROUPS).reads
    key = next(iter(reads))
    reads[key] = previous(record, key, reads[key])


def commit_on_a_stale_cached_line(record, faults):
    lookup = some(record, lambda t: t.kind == "lookup" and t.status == OK)
    key = max(list(lookup.reads)[1:], key=lambda key: lookup.reads[key].version)
    for _ in range(2):
        lookup.reads[key] = previous(record, key, lookup.reads[key])


def keep_an_orphaned_calls_locks(record, faults):
    keep_an_orphans_locks(record, faults, lambda t: t.call and t.reads.keys() in GROUPS)


WIDE_FORGERIES = {
    keep_an_orphaned_calls_locks: "settled",
    hand_over_another_calls_output: "calls-exactly-once",
    save_a_run_that_was_undone: "failed-tries-leave-nothing",
    show_half_a_call_to_an_undone_run: "runs-see-one-state",
    commit_on_a_stale_cached_line: "one-order",
}

FORGERIES = {
    lose_the_last_write: "saved",
    tear_a_value: "whole-values",
    show_half_a_section: "atomic",
    show_half_a_section_to_a_failed_try: "one-order",
    add_twice: "adds-exactly-once",
    commit_a_retried_body_twice: "no-lost-update",
    apply_a_refused_try: "failed-tries-leave-nothing",
    read_a_consistent_past: "real-time",
    show_a_failed_writer_the_past: "real-time",
    deny_a_commit: "outcomes",
    commit_across_a_fence: "fenced",
    never_rejoin: "rejoins",
    keep_an_orphans_locks: "settled",
    stall_a_section: "two-seconds",
    commit_at_a_lost_home: "lost-homes-block",
}


def broken_rules(args, forge):
    record = Record(args.records)
    faults = read_faults(args.faults)
    forge(record, faults)
    return Check(record, faults, args.clock_error_ms * 1000).broken


def main():
    args = arguments()
    if broken_rules(args, lambda record, faults: None):
        sys.exit("the record must pass before it is falsified")
    missed = 0
    forgeries = WIDE_FORGERIES | FORGERIES if Record(args.records).calls else FORGERIES
    for forge, rule in forgeries.items():
        caught = rule in broken_rules(args, forge)
        missed += not caught
        print(f"{'caught' if caught else 'MISSED'}  {forge.__name__}: {rule}", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
