"""Code that the interpreter runs in the middle of a section: signal handlers, finalizers and trace functions."""

import contextlib
import ctypes
import functools
import gc
import io
import itertools
import signal
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from conftest import attach

import holdfast
from holdfast import Cell, i64


class TimeIsUp(Exception):
    pass


def increase(section, name):
    section.root_or_create(name, Cell[i64]).value += 1


def read(space, name):
    return space.run(lambda section: section.root_or_create(name, Cell[i64]).value)


def time_out():
    raise TimeIsUp


@contextlib.contextmanager
def handling(handler):
    before = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, before)


def signal_with(handler):
    with handling(handler):
        signal.raise_signal(signal.SIGUSR1)


# Each of these has the interpreter call `work`, once.


def by_handler(work):
    signal_with(lambda number, frame: work())


def by_handler_with_any_arguments(work):
    signal_with(functools.partial(lambda *_: work(), "first"))


def by_handler_that_is_an_object(work):
    class Handler:
        def __call__(self, number, place):
            work()

    signal_with(Handler())


def by_handler_that_deletes_its_arguments(work):
    def handler(signum, frame):
        del signum, frame
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        work()

    signal_with(handler)


def by_handler_that_names_its_signal(work):
    def handler(sig, frame):
        sig = signal.Signals(sig).name
        work()

    signal_with(handler)


def by_partial_that_walks_up(work):
    def handler(_, number, frame):
        while frame:
            frame = frame.f_back
        work()

    signal.signal(signal.SIGUSR2, functools.partial(handler, "search"))
    signal.raise_signal(signal.SIGUSR2)


def by_hook(install, work):
    def hook(frame, event, argument):
        install(None)
        work()

    install(hook)
    (lambda: None)()


def by_trace_function(work):
    by_hook(sys.settrace, work)


def by_profile_function(work):
    by_hook(sys.setprofile, work)


class Cycle:
    def __init__(self, held=None):
        self.held, self.itself = held, self


def by_del(work):
    class Owner(Cycle):
        def __del__(self):
            work()

    Owner()
    gc.collect()


def by_finalize(work):
    weakref.finalize(Cycle(), work)
    gc.collect()


def by_weak_reference(work):
    reference = weakref.ref(Cycle(), lambda _: work())
    gc.collect()
    assert reference() is None


def lease(work):
    class Lease:
        def close(self):
            work()

        __del__ = close

    return Lease()


def by_del_of_another_name(work):
    Cycle(lease(work))
    gc.collect()


def by_last_reference(work):
    held = lease(work)
    del held


def by_last_flush(work):
    class Journal(io.RawIOBase):
        def writable(self):
            return True

        def write(self, data):
            work()
            return len(data)

    journal = Journal()
    Cycle(io.BufferedWriter(journal)).held.write(b"one line")
    gc.collect()


def by_callback_with_a_default(work):
    reference = weakref.ref(Cycle(), lambda _, work=work: work())
    gc.collect()
    assert reference() is None


def by_dropped_generator(work):
    def generate():
        try:
            yield
        finally:
            work()

    next(Cycle(generate()).held)
    gc.collect()


def by_collectors_callback(work):
    gc.callbacks.append(lambda phase, info: (gc.callbacks.pop(), work()))
    gc.collect()


RAISERS = [
    by_handler,
    by_handler_with_any_arguments,
    by_handler_that_is_an_object,
    by_handler_that_deletes_its_arguments,
    by_handler_that_names_its_signal,
    by_partial_that_walks_up,
    by_trace_function,
    by_profile_function,
]
FINALIZERS = [by_del, by_finalize, by_weak_reference, by_dropped_generator, by_collectors_callback]
FINALIZERS += [by_del_of_another_name, by_last_reference, by_last_flush, by_callback_with_a_default]


def read_what_goes_stale(space, section, name):
    counter = section.root(name)
    before = counter.value
    if section.tries == 1:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(space.run, increase, name).result()
    return counter, before


@pytest.mark.parametrize("interrupt", RAISERS + FINALIZERS)
def test_code_that_interrupts_a_body_may_run_a_section(space, name, interrupt):
    def body(section):
        increase(section, name)
        if section.tries == 1:
            interrupt(lambda: space.run(increase, name))

    space.run(body)
    assert read(space, name) == 2


@pytest.mark.parametrize("interrupt", RAISERS + FINALIZERS)
def test_the_body_of_an_interruption_may_begin_no_section(space, name, interrupt):
    refusals = []

    def nest():
        with pytest.raises(holdfast.Invalid, match="within another") as refusal:
            space.run(lambda _: space.run(increase, name))
        refusals.append(refusal)

    space.run(lambda _: interrupt(nest))
    assert refusals
    assert read(space, name) == 0


@pytest.mark.xfail(strict=True, reason="py-unmarked-interruptions: its frame looks like a call of the body")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_finalizer_of_another_name_may_run_a_section_within_a_call(space, name):
    leases = [lease(lambda: space.run(increase, name))]
    space.run(lambda _: leases.clear())
    assert read(space, name) == 1


def test_a_handler_that_the_body_calls_itself_is_part_of_it(space, name):
    def save(*_):
        space.run(increase, name)

    with handling(save), pytest.raises(holdfast.Invalid, match="within another"):
        space.run(lambda _: save())
    assert read(space, name) == 0


def by_injection(_):
    ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(threading.get_ident()), ctypes.py_object(TimeIsUp))
    while True:
        pass


def by_injection_into_a_generator(_):
    # Only C runs between the injection and the generator's next step.
    threads, injected = [ctypes.c_ulong(threading.get_ident())] * 2, ctypes.py_object(TimeIsUp)
    list(map(ctypes.pythonapi.PyThreadState_SetAsyncExc, threads, (injected for _ in threads)))


@pytest.mark.parametrize("interrupt", [*RAISERS, by_injection, by_injection_into_a_generator])
def test_no_retry_drops_the_exception_of_an_interruption(space, name, interrupt):
    def body(section):
        counter, before = read_what_goes_stale(space, section, name)
        if section.tries == 1:
            interrupt(time_out)
        counter.value = before + 100

    space.run(increase, name)
    with pytest.raises(TimeIsUp):
        space.run(body)
    assert read(space, name) == 2


def wrap(error):
    raise RuntimeError("no plan") from error


def group(error):
    raise ExceptionGroup("no plans", [error]) from None


def conflict(_):
    raise holdfast.Conflict("as a read in a `finally` clause might")


@pytest.mark.parametrize(("tidy", "raised"), [(wrap, RuntimeError), (group, ExceptionGroup), (conflict, TimeIsUp)])
def test_no_retry_drops_an_exception_that_came_of_an_interruption(space, name, tidy, raised):
    def body(section):
        read_what_goes_stale(space, section, name)
        try:
            if section.tries == 1:
                by_handler(time_out)
        except TimeIsUp as error:
            tidy(error)

    space.run(increase, name)
    with pytest.raises(raised):
        space.run(body)


def test_a_body_that_deletes_its_data_frame_is_no_handler(space, name):
    def body(section, frame):
        del frame
        read_what_goes_stale(space, section, name)
        if section.tries == 1:
            raise ValueError("too few")

    def save(table, dataframe):
        del dataframe
        space.run(increase, table)

    space.run(increase, name)
    space.run(body, [])
    with pytest.raises(holdfast.Invalid, match="within another"):
        space.run(lambda _: save(name, []))


def test_a_function_that_deletes_both_its_arguments_is_no_handler(space, name):
    def save(table, dataframe):
        del table, dataframe
        space.run(increase, name)

    with pytest.raises(holdfast.Invalid, match="within another"):
        space.run(lambda _: save(name, []))


@pytest.mark.parametrize("stop", [lambda walk: walk.close(), lambda walk: walk.throw(TimeIsUp)])
def test_a_conflict_in_a_generator_that_the_body_stops_is_retried(space, name, stop):
    def walk(section):
        try:
            yield
        finally:
            if section.tries == 1:
                raise holdfast.Conflict("as a read here might")

    def body(section):
        read_what_goes_stale(space, section, name)
        steps = walk(section)
        next(steps)
        with contextlib.suppress(TimeIsUp):
            stop(steps)

    space.run(increase, name)
    space.run(body)


def test_a_bodys_own_exception_is_retried_during_and_after_an_interruption(space, name):
    def body(section):
        read_what_goes_stale(space, section, name)
        if section.tries == 1:
            raise ValueError("too few")
        increase(section, name)

    space.run(increase, name)
    by_handler(lambda: space.run(body))
    try:
        by_handler(time_out)
    except TimeIsUp:
        space.run(body)
    assert read(space, name) == 5


def test_a_handler_runs_a_section_while_a_commit_waits(own_cluster):
    space = attach(own_cluster)
    space.run(increase, "jobs")
    with contextlib.ExitStack() as pause:

        def save(*_):
            pause.close()
            space.run(increase, "notes")

        def body(section):
            increase(section, "jobs")
            if section.tries == 1:
                pause.enter_context(own_cluster.paused())
                threading.Timer(0.2, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()

        with handling(save):
            space.run(body)
    assert (read(space, "jobs"), read(space, "notes")) == (2, 1)


def test_an_error_that_interrupts_any_line_of_a_section_never_denies_its_commit(space, name):
    """A trace function stands for a handler whose own section fails, at each line of the package in turn."""
    space.run(increase, name)
    ends = set()
    for due in itertools.count():
        lines = itertools.count()

        def trace(frame, event, _, due=due, lines=lines):
            if event == "line" and frame.f_globals["__name__"] == "holdfast._space" and next(lines) == due:
                raise holdfast.Unavailable("of another section")
            return trace

        before = read(space, name)
        sys.settrace(trace)
        try:
            space.run(increase, name)
        except holdfast.Error as error:
            end = error
        else:
            break
        finally:
            sys.settrace(None)
        has_committed = read(space, name) > before
        ends.add((type(end), has_committed))
        assert "of another section" in str(end)
    assert (holdfast.Unavailable, True) not in ends
    assert {(holdfast.Unavailable, False), (holdfast.Unknown, True)} <= ends


def test_a_handler_that_interrupts_a_wait_on_a_queue_holds_up_no_other_waiter(space, name):
    space.run(lambda section: section.set_root(name, section.create(holdfast.Queue[i64])))
    served = []

    def pop():
        return space.run(lambda section: section.root(name).pop(wait=60))

    def push_and_join(number, frame):
        with ThreadPoolExecutor() as pool:
            worker = pool.submit(pop)
            # Time for the worker to fall asleep.
            wait([worker], timeout=1)
            space.run(lambda section: section.root(name).push(1, 2))
            served.append(worker.result(timeout=20))
        raise TimeIsUp

    with handling(push_and_join), pytest.raises(TimeIsUp):
        threading.Timer(1, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
        pop()
    assert served == [(1, 2)]
