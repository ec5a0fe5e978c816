"""Reads a run's records, which have one JSON object a line. `is` says of which kind, and times are of one clock.

From programs. The upper half of a `tag` is the program's number.
  sent     A request of some `kind`, before it is made. If it takes effect, it appends its tag to its `chain`.
  got      Its `status` and results, such as its `index` in that chain. A killed program's last requests have none.
  torn     Some try read bytes that nobody wrote there.
  view     All of the data, with each chain's tags in `logs`, and the jobs that could be `drained` afterwards.

From the driver.
  fault    From `began` to `ended`. If it is `single`, all programs but its `victims` keep the time bounds.
  killed   That `program` was killed, paused or cut off `at` that time, for longer than a fence takes.
  moment   That `program`'s view must be of a moment from `began` to `ended`. The one that is `final` is the truth.
  miss     The driver saw a `rule` broken itself.
  figure   Something that the driver measured.
"""

import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Any

Line = dict[str, Any]

# As in client/world.hpp.
STREAMS, SLOTS, BATCH, PHASE = 8, 48, 8, 150
LOCK_CHAIN, PAGE_CHAINS, BLOCK_CHAINS, MAP_CHAINS = 4, 8, 16, 24
SECOND = 10**9
WORD = 2**64 - 1


def mix(x: int) -> int:
    x = (x ^ x >> 31) * 0x9E3779B97F4A7C15 & WORD
    x = (x ^ x >> 29) * 0xBF58476D1CE4E5B9 & WORD
    return x ^ x >> 32


def name(request: Line) -> str:
    return f"{request['kind']} {request['tag']} of program {request['tag'] >> 32}"


def has_failed(request: Line) -> bool:
    """Whether its answer said that it had no effect."""
    return request["status"] not in ("HF_OK", "HF_UNKNOWN", "HF_FORGOTTEN", None)


class Record:
    def __init__(self, folder: Path) -> None:
        self.requests: dict[int, Line] = {}
        self.lines: dict[str, list[Line]] = defaultdict(list)
        for path in sorted(folder.glob("*.record")):
            with path.open() as file:
                # A process that is killed may leave half a line. It had not acted on that yet.
                for line in (json.loads(text) for text in file if text.endswith("\n")):
                    self.add(line)
        moments = {moment["program"]: moment for moment in self.lines["moment"]}
        self.views = [view | moments[view["program"]] for view in self.lines["view"]]

    def add(self, line: Line) -> None:
        kind = line.pop("is")
        if kind == "sent":
            line.update(began=line.pop("at"), ended=math.inf, status=None)
            self.requests[line["tag"]] = line
        elif kind == "got":
            line["ended"] = line.pop("at")
            self.requests[line["tag"]].update(line)
        else:
            self.lines[kind].append(line)
