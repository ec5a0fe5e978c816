"""Kills, a silent cluster, the GIL and Ctrl-C."""

import contextlib
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import attach, wait_until

import holdfast
from holdfast import Array, Cell, Map, Ptr, Queue, Struct, i64

WORKER = Path(__file__).parent / "programs/worker.py"
JOBS = range(1, 401)


class Shop(Struct):
    jobs: Queue[Ptr[Cell[i64]]]
    done: Map[i64, i64]
    balances: Array[i64]


def open_shop(section):
    shop = section.root_or_create("shop", Shop)
    shop.jobs = section.create(Queue[Ptr[Cell[i64]]])
    shop.done = section.create(Map[i64, i64], len(JOBS))
    shop.balances = section.create(Array[i64], 1 << 20)
    for number in JOBS:
        shop.jobs.push(number, section.new(Cell[i64], number))


def audit(section):
    shop = section.root("shop", Shop)
    balances, done = shop.balances.numpy(), shop.done.numpy()
    assert -balances[0] == balances[-1] == done["key"].sum()
    assert (done["value"] == 1).all()
    assert sorted([*done["key"], *(job.value for _, job in shop.jobs.entries())]) == list(JOBS)
    return set(done["key"])


def test_each_job_is_done_once_while_nodes_and_workers_are_killed(own_cluster):
    space = attach(own_cluster)
    space.run(open_shop)
    confirmed = []
    for node in range(3):
        with contextlib.ExitStack() as stack:
            command = (sys.executable, WORKER, own_cluster.file)
            workers = [stack.enter_context(own_cluster.running(*command)) for _ in range(2)]
            confirmed += [int(worker.stdout.readline()) for worker in workers]
            for worker in workers:
                print("\n" * 50, file=worker.stdin, flush=True)
            confirmed += [int(worker.stdout.readline()) for worker in workers]
            own_cluster.signal(node, signal.SIGKILL)
            confirmed += [int(worker.stdout.readline()) for worker in workers * 10]
            workers[0].kill()
            assert space.run_read_only(audit) >= set(confirmed)
        wait_until(own_cluster.is_healthy)
    with own_cluster.running(sys.executable, WORKER, own_cluster.file) as worker:
        confirmed += map(int, worker.communicate()[0].split())
    assert len(confirmed) == len(set(confirmed))
    assert space.run_read_only(audit) == set(JOBS)


@contextlib.contextmanager
def interrupted(handler=signal.default_int_handler, error=KeyboardInterrupt):
    """The signal comes from a thread, which needs the GIL to send it."""
    before = signal.signal(signal.SIGINT, handler)
    timer = threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT))
    try:
        with pytest.raises(error) as raised:
            timer.start()
            yield
        assert raised.value.__context__ is None, "the wait ended by itself"
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, before)


def test_a_thread_that_waits_lets_another_wake_it(space, name):
    is_about_to_wait = threading.Event()

    def pop(section):
        queue = section.root(name)
        queue.peek()
        is_about_to_wait.set()
        return queue.pop(wait=float("inf"))

    space.run(lambda section: section.set_root(name, section.create(Queue[i64])))
    with ThreadPoolExecutor() as pool:
        popped = pool.submit(space.run, pop)
        is_about_to_wait.wait()
        space.run(lambda section: section.root(name).push(1, 2))
        assert popped.result() == (1, 2)


def test_ctrl_c_ends_a_wait_and_even_a_swallowed_one_commits_nothing(space, name):
    def body(section):
        section.root(name).value += 1
        with interrupted():
            while True:
                section.wait_for_change(float("inf"))

    space.run(lambda section: section.set_root(name, section.new(Cell[i64], 5)))
    with pytest.raises(holdfast.OutsideTry, match="interrupted"):
        space.run(body)
    assert space.run(lambda section: section.root(name).value) == 5


def test_the_exception_of_any_signal_handler_comes_out(space, name):
    def pop(section):
        return section.root(name).pop(wait=float("inf"))

    space.run(lambda section: section.set_root(name, section.create(Queue[i64])))
    with interrupted(lambda *_: 1 / 0, ZeroDivisionError):
        space.run(pop)


def test_a_silent_cluster_gives_errors_and_yields_to_ctrl_c(own_cluster):
    space = attach(own_cluster)
    space.run(lambda section: section.set_root("count", section.new(Cell[i64])))
    ids = []
    with contextlib.ExitStack() as stack:

        def pause_before_commit(section):
            section.root("count").value += 1
            ids.append(section.id())
            stack.enter_context(own_cluster.paused())
            stack.enter_context(interrupted())

        space.timeout = float("inf")
        space.run(pause_before_commit)
    with own_cluster.paused():
        with interrupted():
            space.run_read_only(holdfast.Section.roots)
        with interrupted():
            holdfast.attach(own_cluster.file)
        space.timeout = 0.2
        with pytest.raises(TimeoutError):
            space.run_read_only(holdfast.Section.roots)
    space.timeout = 120
    assert space.outcome(ids[-1]) == space.run(lambda section: section.root("count").value)


def test_a_program_exits_while_its_daemon_threads_are_in_sections(cluster):
    program = """if True:
        import sys, threading, holdfast
        space, begun = holdfast.attach(sys.argv[1]), threading.Semaphore(0)
        def work():
            while True:
                space.run_read_only(holdfast.Section.roots)
                begun.release()
        for _ in range(8):
            threading.Thread(target=work, daemon=True).start()
            begun.acquire()
        print("done")
    """
    assert cluster.run(sys.executable, "-c", program, cluster.file) == "done\n"
