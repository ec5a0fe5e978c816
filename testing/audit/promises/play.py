#!/usr/bin/env python3
"""Runs one scenario in namespaces of its own, and writes FOLDER/verdict.json. `check` calls this."""

import argparse
import json
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True

from forged import try_forgeries
from plays import PLAYS
from record import Record
from stage import Miss, Stage
from verdict import judge, summary

# A run that did none of these has shown nothing.
ALWAYS = [f"{kind}: HF_OK" for kind in ("call", "pages", "sums", "blocks", "map", "series", "complete", "locked")]
ALWAYS += ["entries scanned", "passes of the barrier", "complete: HF_LAPSED", "claims left by departed programs"]
ALSO = {
    "faults": ["locks taken back", "locked: HF_LAPSED", "slowest return of a job, ms", "effects with no answer"],
    "crowd": ["calls run in another program"],
    "full": ["map: HF_NO_SPACE", "map-call: HF_OK", "calls run in another program", "entries scanned"],
    "grow": ["blocks larger than the first space"],
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=PLAYS)
    for folder in ("folder", "build", "tools"):
        parser.add_argument(folder, type=Path)
    parser.add_argument("seed", type=int)
    options = parser.parse_args()
    if os.getpid() != 1:
        # No packet can leave, and every process dies with this one.
        unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    os.environ["XDG_STATE_HOME"] = str(options.folder / "state")
    stage = Stage(options.folder, options.build, options.tools, options.seed)
    try:
        PLAYS[options.scenario](stage)
    except Miss as miss:
        stage.lab.expect(False, *miss.args)
    finally:
        stage.lab.stop()
    history = judge(Record(options.folder))
    for figure in ([] if options.scenario == "full" else ALWAYS) + ALSO.get(options.scenario, []):
        if not history.figures[figure]:
            history.broken["not-vacuous"].append(f"no {figure}")
    verdict = summary(history)
    held = "saved" in verdict["broken"] if options.scenario == "control" else not verdict["broken"]
    if options.scenario == "short" and history.logs:
        verdict["forgeries caught"] = try_forgeries(options.folder)
        held = held and all(verdict["forgeries caught"].values())
    (options.folder / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return int(not held)


if __name__ == "__main__":
    sys.exit(main())
