#!/usr/bin/env python3
"""Judges the records of recorder.cpp against Holdfast's promises. README.md has the rules and the formats."""

import argparse
import bisect
import collections
import dataclasses
import gc
import gzip
import json
import sys

OK, CONFLICT, FENCED, UNAVAILABLE, UNKNOWN, INVALID, NO_SPACE, DENIED, FORGOTTEN, CANCELLED = range(10)
SHARED, COUNTERS = 64, 8
GROUPS = [set(range(first, first + 4)) for first in (SHARED, SHARED + 4)]
COMMON = SHARED + 8 + 32  # with the groups and the quiet ones; the registers above are each one process's own
SECOND = 1_000_000

Value = collections.namedtuple("Value", "writer version balance added")
Section = collections.namedtuple("Section", "process kind begin end status home")
Outcome = collections.namedtuple("Outcome", "tag begin end status")
Run = collections.namedtuple("Run", "process tag call time status reads writes")
ZERO = Value(0, 0, 0, 0)


@dataclasses.dataclass(slots=True)
class Try:
    process: int
    tag: int
    kind: str
    begin: int
    worked: int  # when its last read or write returned
    sent: int  # just before its commit was called
    id: str | None  # only a writing try that reached its commit has one
    reads: dict
    writes: dict
    counters: list
    end: int | None = None
    status: int | None = None  # None if its process died first
    call: int | None = None  # for a run of a procedure

    @property
    def read_only(self):
        return self.kind in ("read", "snapshot")

    @property
    def in_doubt(self):
        return self.id is not None and self.status in (None, UNKNOWN)


@dataclasses.dataclass(slots=True)
class Call:
    process: int
    begin: int
    end: int | None = None
    status: int | None = None  # None if its process died first
    output: int = 0  # the tag of the run that counted


def parse_values(text):
    rows = (list(map(int, item.split(":"))) for item in text.split(",") if item)
    return {row[0]: Value(*row[1:]) for row in rows}


class Record:
    def __init__(self, paths):
        self.tries = {}
        self.sections = []
        self.outcomes = []
        self.machines = {}
        self.stalls = collections.defaultdict(list)
        self.own_write_differs = []
        self.calls = {}
        self.runs = []
        self.statistics = {}
        for path in paths:
            with (gzip.open if path.endswith(".gz") else open)(path, "rt") as lines:
                self.read(lines)
        for run in self.runs:
            self.tries[run.tag] = self.as_try(run)

    def as_try(self, run):
        """Only the run that the output names has committed. Any whole run of a dead caller's call may have."""
        call = self.calls[run.call]
        if run.status != OK:
            status = run.status
        elif call.status is None:
            status = None
        else:
            status = OK if call.status == OK and call.output == run.tag else CONFLICT
        return Try(call.process, run.tag, "call", call.begin, run.time, run.time, "-" if run.status == OK else None,
                   run.reads, run.writes, [], call.end, status, run.call)

    def read(self, lines):
        for line in lines:
            if not line.endswith("\n"):
                break  # Its process was killed while it wrote this, and so never acted on it.
            match line.split():
                case ["try", tag, kind, begin, worked, sent, _, id, reads, writes, counters]:
                    self.tries[int(tag)] = Try(
                        process, int(tag), kind, int(begin), int(worked), int(sent), None if id == "-" else id,
                        parse_values(reads), parse_values(writes), [int(c) for c in counters.split(",") if c])
                case ["end", tag, end, status]:
                    self.tries[int(tag)].end = int(end)
                    self.tries[int(tag)].status = int(status)
                case ["section", kind, *numbers]:
                    self.sections.append(Section(process, kind, *map(int, numbers)))
                case ["outcome", *numbers]:
                    self.outcomes.append(Outcome(*map(int, numbers)))
                case ["call", tag, begin]:
                    self.calls[int(tag)] = Call(process, int(begin))
                case ["run", tag, call, time, status, reads, writes]:
                    self.runs.append(
                        Run(process, int(tag), int(call), int(time), int(status), parse_values(reads), parse_values(writes)))
                case ["returned", tag, *numbers]:
                    call = self.calls[int(tag)]
                    call.end, call.status, call.output = map(int, numbers)
                case ["statistics", *numbers]:
                    self.statistics[process] = dict(zip(("cache hits", "cache misses", "calls sent"), map(int, numbers)))
                case ["stall", begin, end]:
                    self.stalls[process].append((int(begin), int(end)))
                case ["own-write-differs", tag]:
                    self.own_write_differs.append(int(tag))
                case ["process", number, machine, _]:
                    process = int(number)
                    self.machines[process] = machine
                case _:
                    raise ValueError(f"not a line of a record: {line!r}")


def nodes_on_or_behind_cycles(edges):
    waiting = collections.Counter(target for targets in edges.values() for target in targets)
    free = [node for node in edges if node not in waiting]
    while free:
        for target in edges.get(free.pop(), ()):
            waiting[target] -= 1
            if waiting[target] == 0:
                free.append(target)
    return {node for node, count in waiting.items() if count}


def find_cycle(edges):
    stuck = nodes_on_or_behind_cycles(edges)
    if not stuck:
        return None
    # Each stuck node has a stuck predecessor, so a walk backwards must come round.
    before = {target: node for node in stuck for target in edges.get(node, ()) if target in stuck}
    node = next(iter(stuck))
    walked = {}
    while node not in walked:
        walked[node] = len(walked)
        node = before[node]
    return [step for step in list(walked)[walked[node]:] if isinstance(step, int)][::-1]


class Check:
    def __init__(self, record, faults, clock_error):
        self.record = record
        self.tries = record.tries
        self.faults = faults
        self.clock_error = clock_error
        self.broken = collections.defaultdict(list)
        self.counts = collections.Counter()
        self.by_fault = {fault["name"]: {} for fault in faults}
        self.committed = self.find_committed()
        for rule in (self.reads, self.versions, self.sums, self.outcomes, self.order, self.statuses, self.calls,
                     self.time_bound, self.orphans, self.fences, self.lost_homes):
            rule()

    def fail(self, rule, detail):
        self.broken[rule].append(detail)

    def find_committed(self):
        """The writing tries that were acknowledged, and those in doubt that were seen or said to have committed."""
        seen = {value.writer for t in self.tries.values() if not t.call or t.status == OK for value in t.reads.values()}
        # A run may see unsaved runs, so its reads are evidence only once it is known to be saved itself.
        doubtful = [t for t in self.tries.values() if t.call and t.in_doubt]
        while more := {value.writer for t in doubtful if t.tag in seen for value in t.reads.values()} - seen:
            seen |= more
        seen |= {outcome.tag for outcome in self.record.outcomes if outcome.status == OK}
        return {t.tag for t in self.tries.values() if t.id and (t.status == OK or t.in_doubt and t.tag in seen)}

    def undone_run(self, t):
        return t.call is not None and t.tag not in self.committed

    def reads(self):
        for tag in self.record.own_write_differs:
            self.fail("own-writes", f"{tag} did not read back its write")
        for t in self.tries.values():
            for key, value in t.reads.items():
                if value == ZERO:
                    continue
                writer = self.tries.get(value.writer)
                if writer is None or writer.writes.get(key) != value:
                    self.fail("whole-values", f"{t.tag} read {value} at {key}, which nobody wrote")
                elif writer.tag not in self.committed and not (writer.call and self.undone_run(t)):
                    self.fail("failed-tries-leave-nothing", f"{t.tag} read from {writer.tag}, status {writer.status}")

    def versions(self):
        """Each write replaces the version that it read, so a register's commits must be one chain to the last read."""
        self.writer_of = {}
        newest = collections.Counter()
        for tag in self.committed:
            for key, value in self.tries[tag].writes.items():
                if self.writer_of.setdefault((key, value.version), tag) != tag:
                    self.fail("no-lost-update", f"{tag} and {self.writer_of[key, value.version]} both wrote {key}")
                newest[key] = max(newest[key], value.version)
        finals = [t for t in self.tries.values() if len(t.reads) > SHARED and t.status == OK]
        if not finals:
            return self.fail("saved", "there is no final read")
        final = max(finals, key=lambda t: t.begin)
        for key, version in newest.items():
            if final.reads[key].version != version:
                self.fail("saved", f"{key} ends at version {final.reads[key].version}, but {version} committed")

    def sums(self):
        for t in self.tries.values():
            if len(t.counters) < COUNTERS:
                continue
            self.counts["snapshots"] += 1
            if sum(value.balance for value in t.reads.values()) != 0:
                self.fail("atomic", f"the balances that {t.tag} read do not cancel")
            if t.counters != [sum(t.reads[key].added for key in range(c, SHARED, COUNTERS)) for c in range(COUNTERS)]:
                self.fail("adds-exactly-once", f"the counters that {t.tag} read differ from its registers")

    def outcomes(self):
        answered = set()
        for outcome in self.record.outcomes:
            t = self.tries[outcome.tag]
            self.counts[f"outcomes with status {outcome.status}"] += 1
            if outcome.status in (OK, CONFLICT):
                answered.add(t.tag)
                self.counts["outcomes asked before the commit returned"] += t.end is None or outcome.begin < t.end
                if (outcome.status == OK) != (t.tag in self.committed):
                    self.fail("outcomes", f"{t.tag} ended with {t.status}, but its outcome was {outcome.status}")
            elif outcome.status == FORGOTTEN:
                if outcome.end - t.begin < 120 * SECOND or t.in_doubt and t.tag not in answered:
                    self.fail("outcomes", f"{t.tag} was forgotten too soon")
            elif outcome.status != UNAVAILABLE:
                self.fail("outcomes", f"asking about {t.tag} gave status {outcome.status}")
        for t in self.tries.values():
            if t.in_doubt and not t.call and t.tag not in answered:
                self.fail("outcomes", f"{t.tag} is still in doubt")

    def order(self):
        """Failed tries are in the graph too, as readers: each must have seen a prefix of the one order."""
        edges = collections.defaultdict(list)
        for t in self.tries.values():
            if self.undone_run(t):
                continue  # It may have seen runs that are in no order; `calls` judges its view.
            for key, value in t.reads.items():
                if value.writer:
                    edges[value.writer].append(t.tag)
                overwriter = self.writer_of.get((key, value.version + 1), t.tag)
                if overwriter != t.tag:
                    edges[t.tag].append(overwriter)
        if cycle := find_cycle(edges):
            return self.fail("one-order", f"cycle through {cycle[:12]}")
        self.add_real_time(edges, "everywhere", self.tries.values(), self.clock_error)
        for machine in set(self.record.machines.values()):
            local = [t for t in self.tries.values() if self.record.machines[t.process] == machine]
            self.add_real_time(edges, machine, local, 0)
        if cycle := find_cycle(edges):
            self.fail("real-time", f"cycle through {cycle[:12]}")

    def add_real_time(self, edges, clock, tries, error):
        """A chain of moments, one for each return, stands in for the quadratic number of edges."""
        returned = sorted((t.end, t.tag) for t in tries if t.status == OK)
        for index, (_, tag) in enumerate(returned):
            edges[tag].append((clock, index))
            edges[clock, index].append((clock, index + 1))
        for t in tries:
            if earlier := bisect.bisect_left(returned, (t.begin - error, 0)):
                edges[clock, earlier - 1].append(t.tag)

    def statuses(self):
        for t in self.tries.values():
            self.counts[f"tries with status {t.status}"] += 1
            self.counts["read-only tries that lost"] += t.read_only and t.status == CONFLICT
            if t.status in (INVALID, NO_SPACE, DENIED, FORGOTTEN):
                self.fail("statuses", f"{t.tag} ended with {t.status}")
        self.counts["committed writing tries"] = len(self.committed)
        self.counts["tries in doubt"] = sum(t.in_doubt for t in self.tries.values())
        self.counts["tries in doubt that committed"] = sum(self.tries[tag].in_doubt for tag in self.committed)

    def calls(self):
        saved = collections.defaultdict(list)
        for t in self.tries.values():
            if t.call and t.tag in self.committed:
                saved[t.call].append(t.tag)
            if t.reads.keys() in GROUPS and sum(value.balance for value in t.reads.values()) != 0:
                self.fail("runs-see-one-state", f"the balances that {t.tag} read do not cancel")
        for tag, call in self.record.calls.items():
            self.counts[f"calls with status {call.status}"] += 1
            if len(saved[tag]) > 1 or call.status == OK and saved[tag] != [call.output]:
                self.fail("calls-exactly-once", f"{call} has the saved runs {saved[tag]}")
            if call.status not in (OK, None) and call.output:
                self.fail("calls-exactly-once", f"{call} failed, but has an output")
            if call.status not in (OK, CANCELLED, UNAVAILABLE, None):
                self.fail("statuses", f"{call} has no cause for its status")
        for run in self.record.runs:
            elsewhere = run.process != self.record.calls[run.call].process
            self.counts["calls saved by another process"] += elsewhere and run.tag in self.committed
            self.counts["runs that were undone"] += run.tag not in self.committed
        for statistics in self.record.statistics.values():
            self.counts.update(statistics)

    def time_bound(self):
        """A section is excused only if it overlaps a fault that struck its own process, or more than one fault."""
        self.by_fault["no fault"] = {}
        for s in self.record.sections:
            if s.kind == "hold":
                continue
            during = [f for f in self.faults if s.begin < f["end"] and s.end > f["begin"]]
            if any(not f["single"] or s.process in f.get("processes", ()) for f in during):
                self.counts["sections outside the time bound's terms"] += 1
                continue
            self.counts["sections held to the time bound"] += 1
            seconds = (s.end - s.begin) / SECOND
            row = self.by_fault[during[0]["name"] if during else "no fault"]
            row["sections"] = row.get("sections", 0) + 1
            row["slowest_s"] = max(row.get("slowest_s", 0), round(seconds, 3))
            if seconds > 2 or s.status not in (OK, CANCELLED):
                stalled = sum(max(0, min(s.end, end) - max(s.begin, begin)) for begin, end in self.record.stalls[s.process])
                self.fail("two-seconds", f"{s} took {seconds:.2f} s; its machine stalled for {stalled / SECOND:.2f} s")

    def orphans(self):
        """What a struck process was committing must be readable by the others within 5 s."""
        for fault in self.faults:
            if not fault["single"] or "processes" not in fault:
                continue
            struck = fault["processes"]
            keys = {key for t in self.tries.values() for key in t.writes
                    if t.process in struck and t.id and key < COMMON and t.sent < fault["in_force"]
                    and (t.end is None or t.end > fault["in_force"])}
            self.by_fault[fault["name"]]["registers_left_in_commit"] = len(keys)
            for t in self.tries.values():
                if t.process not in struck and t.status == OK and t.begin > fault["in_force"] and t.end < fault["begin"] + 5 * SECOND:
                    keys -= t.reads.keys()
            if keys:
                self.fail("settled", f"nobody read {sorted(keys)} within 5 s of {fault['name']}")

    def fences(self):
        """A try that was open when its process fell silent for over 5 s, and sent its commit only then, must fail."""
        for fault in self.faults:
            if "processes" not in fault or fault.get("lifted", 0) - fault["in_force"] < 5 * SECOND:
                continue
            held = [t for t in self.tries.values() if t.process in fault["processes"] and t.id
                    and t.worked < fault["in_force"] < t.sent]
            self.by_fault[fault["name"]]["tries_open_across_the_fence"] = len(held)
            for t in held:
                if t.tag in self.committed:
                    self.fail("fenced", f"{t.tag} committed across {fault['name']}")
            for process in fault["processes"]:
                if not any(s.process == process and s.status == OK and fault["lifted"] < s.begin and s.end < fault["end"]
                           for s in self.record.sections):
                    self.fail("rejoins", f"process {process} committed nothing after {fault['name']}")

    def lost_homes(self):
        """Nothing commits at a home with no current majority, and the probes of the others keep the bound."""
        for fault in self.faults:
            if "lost_homes" not in fault:
                continue
            probes = [s for s in self.record.sections if s.kind == "probe" and s.end > fault["in_force"] and s.begin < fault["lifted"]]
            lost = [s for s in probes if s.home in fault["lost_homes"]]
            others = [s for s in probes if s.home not in fault["lost_homes"]]
            self.by_fault[fault["name"]].update(
                probes_of_lost_homes=len(lost), probes_of_other_homes=len(others),
                slowest_on_other_homes_s=max((s.end - s.begin for s in others), default=0) / SECOND)
            for s in lost:
                if s.status == OK and s.begin > fault["in_force"] and s.end < fault["lifted"]:
                    self.fail("lost-homes-block", f"{s} committed during {fault['name']}")
            for s in others if fault.get("others_go_on") else ():
                if s.status != OK or s.end - s.begin > 2 * SECOND:
                    self.fail("other-homes-go-on", f"{s} during {fault['name']}")

    def report(self):
        broken = {rule: {"count": len(details), "first": details[:5]} for rule, details in self.broken.items()}
        return {"broken": broken, "counts": dict(sorted(self.counts.items())), "faults": self.by_fault}


def read_faults(path):
    with open(path) as lines:
        faults = [json.loads(line) for line in lines]
    for fault in faults:
        for moment in fault.keys() & {"begin", "in_force", "lifted", "end"}:
            fault[moment] = int(fault[moment] * SECOND)
    return faults


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--faults", help="one JSON object a line; without it, every section is held to 2 s")
    parser.add_argument("--clock-error-ms", type=int, default=0, help="the most by which two machines' clocks differ")
    parser.add_argument("--doubts", action="store_true", help="only list tries for `recorder ... finish` to ask about")
    return parser.parse_args()


def main():
    gc.disable()  # A record has millions of objects and no cycles.
    args = arguments()
    record = Record(args.records)
    if args.doubts:
        for t in record.tries.values():
            if t.call:
                continue  # A run has no id to ask about.
            if t.in_doubt or t.id and (t.status not in (OK, CONFLICT) or t.tag % 200 == 0):
                print(t.tag, t.id)
        return 0
    check = Check(record, read_faults(args.faults) if args.faults else [], args.clock_error_ms * 1000)
    print(json.dumps(check.report(), indent=1))
    return 1 if check.broken else 0


if __name__ == "__main__":
    sys.exit(main())
