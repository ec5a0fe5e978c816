"""Claims on a queue's jobs."""

import contextlib
import random

import pytest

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


def test_random_operations_agree_with_a_model(space, name):
    def jobs(section):
        return section.root_or_create(name, Queue[i64], lambda: section.create(Queue[i64]))

    rng = random.Random(1)
    waiting, held, claims = set(), set(), []
    for job in rng.sample(range(1000), 200):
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
