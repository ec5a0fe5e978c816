"""A second program, which is killed in the middle of its work."""

import importlib
import itertools
import sys

import holdfast


def kill_after(cluster, count, step, *args):
    """Another process calls `step(space, nth, *args)` until it is killed, soon after `count` calls.

    Returns how many calls returned. One more may have taken effect.
    """
    with cluster.running(sys.executable, __file__, cluster.file, step.__module__, step.__name__, *args) as victim:
        for _ in range(count):
            assert victim.stdout.readline(), "the victim has failed"
        victim.kill()
        return count + len(victim.stdout.readlines())


if __name__ == "__main__":
    _, file, module, function, *args = sys.argv
    step = getattr(importlib.import_module(module), function)
    space = holdfast.attach(file)
    space.timeout = 120
    for nth in itertools.count():
        step(space, nth, *args)
        print(flush=True)
