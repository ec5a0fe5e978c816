"""Only calls like `exit` and faults in a static's initialiser end the program. A section sorts a local copy of a route, and then
reaches `static const Rules rules = rules_from_environment();` for the first time. That initialiser uses nothing of the section's, but
`Rules` has a partly filled array and empty optionals, whose unused bytes are whatever was on the stack. The section must commit.
The control zeroes the struct first."""
from lab import *

KNOWN = ("static-stale-bytes", "a right program does not commit")


def main(turn):
    programs = {options: build_plain("static-stale-bytes.cpp", f"-std=c++20 {options}") for options in ("-O2", "-O0")}
    cluster = Cluster(3, homes=3).found()
    failures = []
    for options, program in programs.items():
        done = attempt(f"{'' if FAULT else 'ZEROED=1'} exec {program} {cluster.file}", timeout=60)
        say(options, done.stdout, "exit", done.returncode)
        if done.returncode != 0 or "hours 6" not in done.stdout:
            failures.append(f"with {options} it exits with {done.returncode}: {last_line(done.stdout)}")
    promise(not failures, "a right program does not commit: " + "; ".join(failures))
