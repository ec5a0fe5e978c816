#!/usr/bin/env python3
"""Runs one scenario on real processes, and judges its record. Needs root. Exits 0 if all held, 1 if not, 2 if it could not run."""
import argparse
import os
import random
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True

from judge import Judge, load
from lab import Lab, Miss
from scenarios import SCENARIOS, Run

# A run that did none of these has shown nothing.
ALWAYS = ["sections saved", "sections read", "calls saved", "whole snapshots", "pops of the exact queue", "sleeps", "ended with PlannedPanic"]
ALSO = {
    "backups": ["backups restored"],
    "large": ["tries of 16 MiB confirmed", "tries of 16 MiB not saved"],
    "outage": ["outcomes learnt after a doubt"],
    "poison": ["poisoned calls that reached an executor"],
}


def arguments():
    listing = "\n".join(f"  {name:18}{function.__doc__}" for name, (function, *_) in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"scenarios:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="fixes the choices, not the timing")
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[2] / "target/release", help="has `holdfast` and `audited`")
    parser.add_argument("--other-release", type=Path, help="for `strangers`: a `holdfast` of another wire version")
    parser.add_argument("--keep", action="store_true", help="keep the folder even if all held")
    return parser.parse_args()


def play(options, folder):
    function, *layout = SCENARIOS[options.scenario]
    lab = Lab(folder, options.build.resolve())
    try:
        run = Run(lab, random.Random(options.seed), *layout, options.other_release)
        function(run)
        run.finish()
    except Miss as miss:
        lab.expect(False, *miss.args)
    finally:
        lab.stop()


def main():
    options = arguments()
    if os.getpid() != 1:
        # In namespaces of its own, no packet can leave, and every process dies with this one.
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{options.scenario}-"))
    print(f"{options.scenario}, seed {options.seed}, in {folder}", flush=True)
    play(options, folder)
    judge = Judge(load(folder))
    for figure in ALWAYS + ALSO.get(options.scenario, []):
        if not judge.figures[figure]:
            judge.broken["not-vacuous"].append(f"no {figure}")
    print(judge.report())
    if not judge.broken and not options.keep:
        shutil.rmtree(folder)
    return int(bool(judge.broken))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
