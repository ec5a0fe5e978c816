"""Claims on a queue's jobs."""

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
