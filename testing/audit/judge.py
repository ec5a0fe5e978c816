#!/usr/bin/env python3
"""Judges a run of the audit from its records alone: judge.py FOLDER. Exits 1 if a rule is broken.

A record has one JSON object a line, and `is` says of which kind. Times are nanoseconds of one clock.

From programs. The upper half of a `tag` is the program's number.
  try       One run of a body. `reads` are [key, version, writer, place], and `writes` [key, version, place, priority].
            A procedure's run has its `call`, and any other try `began`. `popped` is [queue, priority or null].
            `whole` says that it read everything, and has the blocks that are `leaked` or `dangling`.
  end       A try's `fate`: saved, read, dropped or unknown. A section's last try has `ended`, `error`, and `since` if it is timed.
  call, called    A call's start, and its end with the `run` whose output came back, or an `error`.
  sleep, wake     A wait for something to arrive at a `place`.
  poisoned  A `call` is about to crash this process, or to hang in it.

From the driver.
  fault     From `began` until all was well again, at `ended`. If it is `single`, all programs but its `victims` keep the time bounds.
  down      No majority ran from `began` to `ended`.
  backup    `program` read the restored backup that was taken from `began` to `ended`.
  salvage   `program` read the restored salvage of disks that were known to be current at `began`.
  miss      The driver saw a `rule` broken itself.
"""
import json
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path

SLAB = 450  # The one key that a whole snapshot leaves out.
SECOND = 10**9
LONGEST_SECTION = 2 * SECOND
LATEST_WAKE = 5 * SECOND
PLANNED_ERRORS = ("Cancelled", "PlannedPanic")
# Allowed only where a program has an excuse for being slow.
TIMEOUTS = ("Unavailable", "Unknown")


def program_of(tag):
    return tag >> 32


def name(tag):
    return f"{program_of(tag)}#{tag & 0xFFFFFFFF}"


def load(folder):
    # A process that is killed may leave half a line. It had not acted on that yet.
    return [json.loads(line) for path in sorted(Path(folder).glob("*.record")) for line in path.open() if line.endswith("\n")]


class Judge:
    def __init__(self, lines):
        self.broken, self.figures = defaultdict(list), Counter()
        self.lines = defaultdict(list)
        for line in lines:
            self.lines[line["is"]].append(dict(line))
        self.assemble()
        self.trace_writers()
        for rule in (self.statuses, self.snapshots, self.one_order, self.queues, self.down_times, self.salvages,
                     self.poisons, self.two_seconds, self.wakes):
            rule()
        for miss in self.lines["miss"]:
            self.broken[miss["rule"]].append(miss["text"])

    def assemble(self):
        """Gives each try its fate and its times. Only one that is known to have committed gets an end."""
        self.tries = {it["tag"]: it | {"fate": "unknown", "ended": math.inf} for it in self.lines["try"]}
        for end in self.lines["end"]:
            if it := self.tries.get(end["tag"]):
                it["fate"] = end["fate"]
                self.figures["outcomes learnt after a doubt"] += end.get("error") == "Unknown" and end["fate"] != "unknown"
                if end["fate"] in ("saved", "read"):
                    it["ended"] = end["ended"]
                    self.figures[f"sections {end['fate']}"] += 1
        self.calls = {it["tag"]: it for it in self.lines["call"]}
        for called in self.lines["called"]:
            self.calls[called["tag"]] |= called
            if called["run"] is not None and self.tries.get(called["run"], {}).get("call") != called["tag"]:
                self.broken["calls-exactly-once"].append(f"call {name(called['tag'])} returned what none of its runs gave")
        for run in self.tries.values():
            if call := self.calls.get(run.get("call")):
                run["began"] = call["began"]
                if call.get("run") == run["tag"]:
                    run |= {"fate": "saved", "ended": call["ended"]}
                    self.figures["calls saved"] += 1
                    self.figures["calls saved in another process"] += program_of(run["tag"]) != program_of(call["tag"])
                elif "ended" in call:
                    run["fate"] = "dropped"
        for backup in self.lines["backup"]:
            for it in self.tries_of(backup["program"]):
                it |= {"began": backup["began"], "ended": backup["ended"]}
            self.figures["backups restored"] += 1
        for salvage in self.lines["salvage"]:
            salvage["tries"] = [self.tries.pop(it["tag"]) for it in self.tries_of(salvage["program"])]
        self.written = {(key, version, it["tag"]): (place, priority)
                        for it in self.tries.values() for key, version, place, priority in it["writes"]}

    def tries_of(self, program):
        return [it for it in self.tries.values() if program_of(it["tag"]) == program]

    def is_written(self, key, version, writer, place):
        return self.written.get((key, version, writer), [None])[0] == place

    def trace_writers(self):
        """A try whose fate nobody learnt is saved if its write was seen. A procedure's run that is not saved is no witness
        of that, nor part of the order, since it may see calls that are never saved."""
        for it in self.tries.values():
            for read in it["reads"]:
                if not self.is_written(*read):
                    self.broken["whole-values"].append(f"{name(it['tag'])} read {read}, which nobody wrote")
        self.ordered = [it for it in self.tries.values() if "call" not in it or it["fate"] == "saved"]
        for it in self.ordered:  # Grows on the way.
            for writer in (self.tries[read[2]] for read in it["reads"] if self.is_written(*read)):
                if writer["fate"] == "dropped":
                    rule = "calls-exactly-once" if "call" in writer else "failed-tries-leave-nothing"
                    self.broken[rule].append(f"{name(it['tag'])} saw a write of {name(writer['tag'])}, which was dropped")
                elif writer["fate"] == "unknown":
                    writer["fate"] = "saved"
                    self.figures["tries saved without an answer"] += 1
                    if "call" in writer:
                        self.ordered.append(writer)
        self.saved = [it for it in self.ordered if it["fate"] == "saved"]
        for it in self.tries.values():
            if any(write[0] == SLAB for write in it["writes"]):
                answer = "confirmed" if it["ended"] < math.inf else "saved without an answer" if it["fate"] == "saved" else "not saved"
                self.figures[f"tries of 16 MiB {answer}"] += 1
        self.writer_of = {}
        for it in self.saved:
            for key, version, *_ in it["writes"]:
                if (other := self.writer_of.setdefault((key, version), it)) is not it:
                    text = f"{name(it['tag'])} and {name(other['tag'])} both saved version {version} of key {key}"
                    self.broken["no-lost-update"].append(text)
        for call, runs in Counter(it["call"] for it in self.saved if "call" in it).items():
            if runs > 1:
                self.broken["calls-exactly-once"].append(f"call {name(call)} has {runs} saved runs")

    def statuses(self):
        for line in self.lines["end"] + self.lines["called"]:
            if error := line.get("error"):
                self.figures[f"ended with {error.split('(')[0]}"] += 1
                is_excused = not self.bounded_time(line["tag"] or 0, line["ended"] - 1, line["ended"])
                allowed = PLANNED_ERRORS + TIMEOUTS if is_excused else PLANNED_ERRORS
                if not error.startswith(allowed) or (line["is"], error) == ("called", "Unknown"):
                    self.broken["statuses"].append(f"{name(line['tag'] or 0)} ended with {error}")

    def lacks(self, reads, moment):
        """The keys of which a later version than was read had been confirmed by then."""
        return [key for key, version, *_ in reads if self.writer_of.get((key, version + 1), {}).get("ended", math.inf) < moment]

    def snapshots(self):
        keys = Counter({key for key, _ in self.writer_of} - {SLAB})
        for it in (it for it in self.tries.values() if "whole" in it):
            self.figures["whole snapshots"] += 1
            found = Counter(read[0] for read in it["reads"])
            if found != keys:
                text = f"{name(it['tag'])} lacks {list(keys - found)[:5]}, and has {list(found - keys)[:5]} too often"
                self.broken["each-entry-once"].append(text)
            if it["whole"]["leaked"] or it["whole"]["dangling"]:
                self.broken["no-leak"].append(f"{name(it['tag'])} found {str(it['whole'])[:200]}")
            if lacking := self.lacks(it["reads"], it["began"]):
                self.broken["saved"].append(f"{name(it['tag'])} lacks confirmed writes of {len(lacking)} keys, such as {lacking[0]}")

    def one_order(self):
        """No cycle among the tries, failed ones too. Real time is a chain of moments, one for each confirmed end."""
        before = defaultdict(set)
        ends = sorted((it["ended"], it["tag"]) for it in self.ordered if it["ended"] < math.inf)
        for index, (_, tag) in enumerate(ends):
            before[~index] = {tag, ~(index - 1)} if index else {tag}
        for it in self.ordered:
            if earlier := bisect_left(ends, (it["began"],)):
                before[it["tag"]].add(~(earlier - 1))
            for key, version, *_ in it["reads"]:
                if writer := self.writer_of.get((key, version)):
                    before[it["tag"]].add(writer["tag"])
                if (successor := self.writer_of.get((key, version + 1), it)) is not it:
                    before[successor["tag"]].add(it["tag"])
        if cycle := find_cycle(before):
            self.broken["one-order"].append(" comes after ".join(name(tag) for tag in cycle if tag >= 0) + ", and so round")

    def stays(self, place):
        """(from, until, priority) for each value that was certainly at the place: from its confirmed write until its successor began."""
        for it in self.saved:
            for key, version, where, priority in it["writes"]:
                if where == place and it["ended"] < math.inf:
                    yield it["ended"], self.writer_of.get((key, version + 1), {}).get("began", math.inf), priority

    def queues(self):
        """The exact queue pops the most urgent entry. Either pops nothing only if it is empty."""
        for queue in ("exact", "sharded"):
            coming, present = sorted(self.stays(queue), reverse=True), []
            pops = [it for it in self.ordered if it.get("popped", [None])[0] == queue and it["ended"] < math.inf]
            for pop in sorted(pops, key=lambda it: it["began"]):
                self.figures[f"pops of the {queue} queue"] += 1
                while coming and coming[-1][0] < pop["began"]:
                    present.append(coming.pop())
                present = [stay for stay in present if stay[1] > pop["began"]]
                best = min((priority for _, until, priority in present if until > pop["ended"]), default=None)
                got = pop["popped"][1]
                if best is not None and (got is None or (queue == "exact" and got > best)):
                    self.broken["most-urgent"].append(f"{name(pop['tag'])} popped {got} from the {queue} queue, which held {best}")

    def down_times(self):
        for down in self.lines["down"]:
            for it in self.saved:
                if down["began"] < it["began"] and it["ended"] < down["ended"]:
                    self.broken["no-majority-no-commit"].append(f"{name(it['tag'])} was confirmed")

    def salvages(self):
        """A salvage may lack, or have a part of, only what was written after its disks were last known to be current."""
        for salvage in self.lines["salvage"]:
            self.figures["salvages restored"] += 1
            recent = {write[0] for it in self.tries.values() if it["ended"] > salvage["began"] for write in it["writes"]
                      if it["fate"] != "dropped" or it["began"] > salvage["began"] - LATEST_WAKE}
            reads = [read for it in salvage["tries"] for read in it["reads"]]
            whole = [read for read in reads if self.is_written(*read)]
            wrong = self.lacks(whole, salvage["began"]) + [read[0] for read in reads if read not in whole and read[0] not in recent]
            self.figures["registers that a salvage had torn"] += len(reads) - len(whole)
            if wrong or not reads:
                self.broken["salvage"].append(f"of {len(reads)} registers, these are too old or made up: {wrong[:5]}")

    def poisons(self):
        for call, harmed in Counter(it["call"] for it in self.lines["poisoned"]).items():
            self.figures["poisoned calls that reached an executor"] += 1
            if harmed > 2:
                self.broken["two-executors-at-most"].append(f"call {name(call)} harmed {harmed}")

    def bounded_time(self, tag, began, ended):
        """How much of that time the tag's program had no excuse. The driver's faults do not overlap."""
        excuses = [it for it in self.lines["fault"] if not it["single"] or program_of(tag) in it["victims"]]
        return ended - began - sum(max(0, min(ended, it["ended"]) - max(began, it["began"])) for it in excuses)

    def fault_at(self, began, ended):
        return "; ".join(it["text"] for it in self.lines["fault"] if it["began"] < ended and began < it["ended"]) or "no fault"

    def two_seconds(self):
        """A section that an excuse touches is excused whole."""
        spans = [(it["tag"] or 0, it["since"], it["ended"]) for it in self.lines["end"] if it.get("since")]
        spans += [(it["tag"], it["began"], it["ended"]) for it in self.calls.values() if "ended" in it]
        for tag, began, ended in spans:
            took = ended - began
            if took > self.figures["slowest ms"] * 10**6 or took > LONGEST_SECTION:
                if self.bounded_time(tag, began, ended) == took:
                    self.figures["slowest ms"] = max(self.figures["slowest ms"], took // 10**6)
                    if took > LONGEST_SECTION:
                        self.broken["two-seconds"].append(f"{name(tag)} took {took / SECOND:.2f} s, under {self.fault_at(began, ended)}")

    def wakes(self):
        """A sleep that was cut short by its program's death lasted until the last time in that program's record."""
        last_seen = defaultdict(int)
        for end in self.lines["end"]:
            if end["tag"]:
                last_seen[program_of(end["tag"])] = max(last_seen[program_of(end["tag"])], end.get("ended", 0))
        woken = {it["tag"]: it["ended"] for it in self.lines["wake"]}
        stays = {place: list(self.stays(place)) for place in {it["place"] for it in self.lines["sleep"]}}
        for sleep in self.lines["sleep"]:
            self.figures["sleeps"] += 1
            ended = woken.get(sleep["tag"], last_seen[program_of(sleep["tag"])])
            for arrived, until, _ in stays[sleep["place"]]:
                span = max(arrived, sleep["began"]), min(until, ended)
                if span[0] < span[1] and (late := self.bounded_time(sleep["tag"], *span)) > LATEST_WAKE:
                    text = f"{name(sleep['tag'])} slept on for {late / SECOND:.1f} s at {sleep['place']}, under {self.fault_at(*span)}"
                    self.broken["wakes"].append(text)

    def report(self):
        lines = [f"{figure}: {count}" for figure, count in sorted(self.figures.items()) if count]
        for rule, cases in self.broken.items():
            lines += [f"BROKEN {rule}, {len(cases)} times"] + [f"    {case}" for case in cases[:5]]
        return "\n".join(lines + ["FAILED" if self.broken else "held"])


def find_cycle(before):
    """Takes away the nodes that have nothing before them. If any are left, it walks back among those until one comes twice."""
    after, waiting = defaultdict(list), {node: len(earlier) for node, earlier in before.items()}
    for node, earlier in before.items():
        for other in earlier:
            after[other].append(node)
    free = [node for node in after if not waiting.get(node)]
    for node in free:  # Grows on the way.
        for later in after.get(node, ()):
            waiting[later] -= 1
            if not waiting[later]:
                free.append(later)
    node, path = next((node for node, count in waiting.items() if count), None), {}
    if node is None:
        return None
    while node not in path:
        path[node] = len(path)
        node = next(other for other in before[node] if waiting.get(other))
    return list(path)[path[node]:]


if __name__ == "__main__":
    judge = Judge(load(sys.argv[1]))
    print(judge.report())
    sys.exit(bool(judge.broken))
