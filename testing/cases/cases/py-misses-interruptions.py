"""A signal's handler or a finalizer may run a section while it interrupts another, and no retry drops its exception. Here the
finalizers are `__del__ = close`, a file object's `close`, and a weak reference's callback that has a default argument; the collector runs
each in a body. The handlers turn their first argument into the signal's name, or are a `functools.partial` that walks up the stack; each
raises in a try that has lost. The control has the same code as `def __del__`, a callback with one argument, and handlers that keep theirs."""
from lab import *

PROGRAM = r'''
import functools, gc, io, signal, sys, threading, weakref
import holdfast

KNOWN = ("py-misses-interruptions", " of 5: ")
space, is_control = holdfast.attach(sys.argv[1]), sys.argv[2] == "control"
kept = []

def cell(section, name): return section.root_or_create(name, holdfast.Cell[holdfast.i64])
def bump(section, name): cell(section, name).value += 1

class Lease:
    def close(self): space.run(bump, "closed")
    __del__ = close

class PlainLease:
    def __del__(self): space.run(bump, "closed")

class Journal(io.RawIOBase):
    def writable(self): return True
    def write(self, data): return space.run(bump, "closed") or len(data)

def buffered():
    journal = Journal()
    kept.append(journal)
    file = io.BufferedWriter(journal)
    file.write(b"one line")
    return file

def watched():
    thing = threading.Event()
    with_default, without = (lambda _, name="closed": space.run(bump, name)), (lambda _: space.run(bump, "closed"))
    kept.append(weakref.ref(thing, without if is_control else with_default))
    return thing

for make in (PlainLease, watched) if is_control else (Lease, buffered, watched):
    gc.disable()
    garbage = [make()]
    garbage.append(garbage)
    del garbage
    before = space.run(lambda section: cell(section, "closed").value)
    space.run(lambda section: (bump(section, "work"), gc.collect()) and None)
    if space.run(lambda section: cell(section, "closed").value) == before:
        print(f"BROKEN the section of the finalizer of `{make.__name__}` was not saved")

class TimeIsUp(Exception): pass

def by_name(sig, frame):
    sig = signal.Signals(sig).name
    raise TimeIsUp(sig)

def with_place(what, signum, frame):
    while frame.f_back: frame = frame.f_back
    raise TimeIsUp(what, frame.f_lineno)

def usual(signum, frame): raise TimeIsUp(signal.Signals(signum).name)

def body(section):
    bump(section, "work")
    if section.tries == 1:
        rival = threading.Thread(target=space.run, args=(bump, "work"))
        rival.start()
        rival.join()
        signal.raise_signal(signal.SIGALRM)

handlers = {"usual": usual} if is_control else {"by_name": by_name, "with_place": functools.partial(with_place, "search")}
for name, handler in handlers.items():
    signal.signal(signal.SIGALRM, handler)
    try:
        space.run(body)
        print(f"BROKEN the exception of `{name}` was dropped, and the section committed")
    except TimeIsUp:
        pass
print("ended")
'''


def main(turn):
    cluster = Cluster(3, homes=3).found()
    Path("program.py").write_text(PROGRAM)
    done = attempt(f"exec {python()} program.py {cluster.file} {'trigger' if FAULT else 'control'}", timeout=60)
    say(done.stdout, "exit", done.returncode)
    need("ended" in done.stdout, last_line(done.stdout))
    broken = re.findall("^BROKEN (.*)", done.stdout, re.M)
    promise(not broken, f"{len(broken)} of 5: " + "; ".join(broken))
