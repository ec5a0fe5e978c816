"""Claims on a queue's jobs."""

import contextlib
import random

import pytest
from conftest import wait_until
from victim import kill_after

import holdfast
from holdfast import Cell, Ptr, Queue, i64

Jobs = Queue[Ptr[Cell[i64]]]


def test_a_claimed_job_is_completed_once(space, name):
    def jobs(section):
        return section.root_or_create(name, Jobs, lambda: section.create(Jobs))

    space.run(lambda section: jobs(section).push(3, section.new(Cell[i64], 42)))
    late = space.run(lambda section: jobs(section).claim(time_limit=0.05))
    released = space.run(lambda section: jobs(section).claim(wait=60))
    space.run(lambda section: jobs(section).release(released))
    claim = space.run(lambda section: jobs(section).claim())
    space.run(lambda section: jobs(section).validate(claim))
    with pytest.raises(holdfast.Lapsed):
        space.run(lambda section: jobs(section).validate(late))
    assert late.priority == claim.priority == 3
    for stale in [late, released]:
        with pytest.raises(holdfast.Lapsed):
            space.run(lambda section, stale=stale: jobs(section).complete(stale))
    assert space.run(lambda section: (jobs(section).claim(), len(jobs(section).claimed()))) == (None, 1)
    assert space.run(lambda section: jobs(section).complete(claim).value) == 42
    assert space.run(lambda section: (jobs(section).entries(), jobs(section).claimed())) == ([], [])


def hold_two_jobs_and_cycle_another(space, nth, name):
    claim = space.run(lambda section: section.root(name, Queue[i64]).claim())
    if claim and nth >= 2:
        space.run(lambda section: section.root(name, Queue[i64]).release(claim))


def test_random_operations_agree_with_a_model(cluster, space, name):
    def jobs(section):
        return section.root_or_create(name, Queue[i64], lambda: section.create(Queue[i64]))

    rng = random.Random(1)
    waiting, held, claims = set(), set(), []
    for step, job in enumerate(rng.sample(range(1000), 200)):
        if step == 100:
            for extra in range(1000, 1003):
                space.run(lambda section, extra=extra: jobs(section).push(extra, extra))
                waiting.add(extra)
            kill_after(cluster, rng.randrange(3, 12), hold_two_jobs_and_cycle_another, name)
            wait_until(lambda: len(space.run(lambda section: jobs(section).claimed())) == len(held))
        kind = rng.choice(["push", "claim", "claim", "complete", "release", "validate"])
        if kind == "push" or (not claims and kind != "claim"):
            space.run(lambda section, job=job: jobs(section).push(job, job))
            waiting.add(job)
        elif kind == "claim":
            claim = space.run(lambda section: jobs(section).claim())
            assert (claim and claim.priority) == min(waiting, default=None)
            if claim:
                waiting.remove(claim.priority)
                held.add(len(claims))
                claims.append(claim)
        else:
            nth = rng.randrange(max(0, len(claims) - 5), len(claims))
            with contextlib.nullcontext() if nth in held else pytest.raises(holdfast.Lapsed):
                space.run(lambda section, kind=kind, nth=nth: getattr(jobs(section), kind)(claims[nth]))
            if nth in held and kind != "validate":
                held.remove(nth)
                waiting.update([claims[nth].priority] if kind == "release" else [])
        entries, claimed = space.run(lambda section: (jobs(section).entries(), jobs(section).claimed()))
        assert sorted(value for _, value in entries) == sorted(waiting)
        assert sorted(value for _, value in claimed) == sorted(claims[nth].priority for nth in held)
