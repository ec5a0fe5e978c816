""""What stops a section" in bindings/cpp/plain/README.md: an atomic operation on the space throws `Invalid`, and only calls like
`exit` and faults in a static's initialiser end the program. A section reads a `std::atomic` that lies in the space, or passes a name there
to `strcasecmp`. It must get the right answer or `Invalid`. The control writes the atomic instead."""
from lab import *

KNOWN = ("atomic-load-aborts", "the section ended its program")


def main(turn):
    programs = {compiler: build_plain("atomic-load-aborts.cpp", "-std=c++20 -O2", compiler) for compiler in ("g++", "clang++") if shutil.which(compiler)}
    cluster = Cluster(3, homes=3).found()
    ended = []
    for compiler, program in programs.items():
        for step in ("load", "ref", "strcasecmp") if FAULT else ("store",):
            done = attempt(f"exec {program} {cluster.file} {step}", timeout=60)
            say(compiler, step, done.stdout, "exit", done.returncode)
            if done.returncode != 0 or not re.match("saw 7|refused", done.stdout):
                ended.append((f"{step} with {compiler}", f"exit {done.returncode}: {last_line(done.stdout)}"))
    promise(not ended, ended and f"the section ended its program ({ended[0][1]}): {', '.join(which for which, _ in ended)}")
