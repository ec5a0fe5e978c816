"""Locks and barriers."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

import holdfast
from holdfast import Barrier, Lock, Struct, i64


class Plan(Struct):
    lock: Lock
    barrier: Barrier
    steps: i64


@pytest.fixture
def plan(space, name):
    def find(section):
        return section.root_or_create(
            name, Plan, lambda: Plan(lock=section.create(Lock), barrier=section.create(Barrier, 3))
        )

    space.run(lambda section: find(section).steps)
    return find


def test_a_lock_that_has_lapsed_refuses_its_holder(space, plan):
    late = space.run(lambda section: plan(section).lock.acquire(time_limit=0.05))
    token = space.run(lambda section: plan(section).lock.acquire(wait=60))
    assert space.run(lambda section: (plan(section).lock.acquire(), plan(section).lock.is_held())) == (None, True)
    space.run(lambda section: plan(section).lock.validate(token))
    with pytest.raises(holdfast.Lapsed):
        space.run(lambda section: plan(section).lock.validate(late))
    space.run(lambda section: plan(section).lock.release(token))
    space.run(lambda section: plan(section).lock.destroy())
    with pytest.raises(holdfast.Invalid, match="destroyed"):
        space.run(lambda section: plan(section).lock.acquire())


def test_a_barrier_keeps_its_members_in_step_until_one_leaves(space, plan):
    def step(section, member, nth):
        plan(section).steps += 1
        plan(section).barrier.arrive(member, nth)

    def work(_):
        member = space.run(lambda section: plan(section).barrier.join())
        for nth in range(4):
            space.run(lambda section, nth=nth: step(section, member, nth))
            assert space.run(lambda section, nth=nth: plan(section).barrier.wait(member, nth, 60))
            assert space.run(lambda section: plan(section).steps) >= 3 * (nth + 1)
        return member

    with ThreadPoolExecutor(3) as pool:
        members = list(pool.map(work, range(3)))
    assert {member.rank for member in members} == {0, 1, 2}
    space.run(lambda section: plan(section).barrier.leave(members[0]))
    with pytest.raises(holdfast.Lapsed):
        space.run(lambda section: plan(section).barrier.wait(members[1], 4, 60))
    space.run(lambda section: plan(section).barrier.destroy())
    with pytest.raises(TypeError, match="Barrier"):
        space.run(lambda section: section.create(Barrier))


def test_a_lock_and_a_barrier_agree_with_a_model(space, plan):
    rng = random.Random(1)
    members = [space.run(lambda section: plan(section).barrier.join()) for _ in range(3)]
    tokens, is_held, open_round, arrived = [], False, 0, set()
    for _ in range(100):
        if not tokens or rng.random() < 0.5:
            token = space.run(lambda section: plan(section).lock.acquire())
            assert (token is None) == is_held
            tokens += [token] if token else []
            is_held = True
        else:
            token = rng.choice(tokens[-2:])
            is_valid = is_held and token is tokens[-1]
            with contextlib.nullcontext() if is_valid else pytest.raises(holdfast.Lapsed):
                space.run(lambda section, token=token: plan(section).lock.release(token))
            is_held = is_held and not is_valid
        nth, at = rng.randrange(3), open_round
        if nth not in arrived:
            space.run(lambda section, nth=nth, at=at: plan(section).barrier.arrive(members[nth], at))
            arrived.add(nth)
        has_passed = space.run(lambda section, nth=nth, at=at: plan(section).barrier.wait(members[nth], at, 0))
        assert has_passed == (len(arrived) == 3)
        if has_passed:
            open_round, arrived = open_round + 1, set()
