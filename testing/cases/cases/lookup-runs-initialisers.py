"""A lookup reads. The guides make a collection in a field's default value, as in `Queue<long> jobs = jobs.create();`.
Such a struct is the value of a Map and of a Queue. Looking it up must allocate nothing, must work in a read-only section, and must not
end the program. A refusal when compiling passes too. The control's struct has no such default."""
from lab import *

KNOWN = ("lookup-runs-initialisers", "100 lookups left")


def main(turn):
    options = "-std=c++20 -O2" + " -DAS_IN_THE_GUIDES" * FAULT
    built = attempt(f"g++ {options} '{CASES}/lookup-runs-initialisers.cpp' {plain_flags()} -o depots")
    if FAULT and "static assertion" in built.stdout:
        return say(built.stdout)
    need(built.returncode == 0, last_line(built.stdout))
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec ./depots {cluster.file}", timeout=60)
    say(done.stdout, "exit", done.returncode)
    leaked = re.search(r"^leaked (\d+)", done.stdout, re.M)
    need(leaked, last_line(done.stdout))
    wrongs = [
        leaked[1] != "0" and f"100 lookups left {leaked[1]} bytes allocated",
        "read 7" not in done.stdout and "a read-only section cannot look it up",
        "popped 7" not in done.stdout and f"call_pop ended the program with {done.returncode}",
    ]
    promise(not any(wrongs), "; ".join(filter(None, wrongs)))
