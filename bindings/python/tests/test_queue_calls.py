"""A queue's single operations as calls."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import holdfast
from holdfast import Cell, Ptr, Queue, QueueCalls, ShardedQueue, Struct, i64, u32


class Job(Struct):
    truck: u32
    stop: u32


def calls(space, name, of, size=None):
    return space.run(
        lambda section: QueueCalls(space, section.root_or_create(name, of, lambda: section.create(of, size)))
    )


@pytest.mark.parametrize(("of", "size"), [(Queue[i64], None), (ShardedQueue[i64], 8)])
def test_each_job_that_threads_push_is_popped_once(space, name, of, size):
    jobs = calls(space, name, of, size)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda job: jobs.push(job, -job), range(1000)))
        popped = list(pool.map(lambda _: jobs.pop(), range(1000)))
    assert sorted(popped) == [(job, -job) for job in range(1000)]
    assert jobs.pop(wait=0.05) is None


def test_a_worker_that_sleeps_claims_a_job_and_completes_it_in_a_section(space, name):
    jobs = calls(space, name, Queue[Job])
    with ThreadPoolExecutor(1) as pool:
        claimed = pool.submit(jobs.claim, wait=120)
        jobs.push(3, {"truck": 7, "stop": 9})
    claim = claimed.result()
    assert (claim.priority, claim.value.truck, claim.value.stop) == (3, 7, 9)
    assert space.run(lambda section: section.root(name).complete(claim).stop) == 9
    assert jobs.claim() is None


def test_pointers_and_calls_within_a_section_are_refused(space, name):
    with pytest.raises(TypeError, match="pointer"):
        calls(space, name, Queue[Ptr[Cell[i64]]])
    jobs = calls(space, name, Queue[i64])
    for call in [lambda: jobs.push(1, 1), jobs.pop, jobs.claim]:
        with pytest.raises(holdfast.Invalid, match="within a section"):
            space.run(lambda _, call=call: call())


def test_a_signal_ends_a_wait_and_no_later_job_is_taken(space, name):
    def interrupt(*_):
        raise KeyboardInterrupt

    jobs = calls(space, name, Queue[i64])
    jobs.push(1, 1)
    assert jobs.pop() == (1, 1)
    former = signal.signal(signal.SIGALRM, interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, 2)
        with pytest.raises(KeyboardInterrupt):
            jobs.pop(wait=float("inf"))
    finally:
        signal.signal(signal.SIGALRM, former)
    jobs.push(2, 2)
    assert jobs.pop() == (2, 2)
