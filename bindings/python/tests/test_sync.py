"""Locks and barriers."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from victim import kill_after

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


def take_the_lock_and_join(space, nth, name):
    token = space.run(lambda section: section.root(name, Plan).lock.acquire())
    assert (token is not None) == (nth == 0)
    if nth == 0:
        assert space.run(lambda section: section.root(name, Plan).barrier.join())


def test_a_lock_and_a_barrier_agree_with_a_model(cluster, space, name, plan):
    def join(count):
        return [space.run(lambda section: plan(section).barrier.join()) for _ in range(count)]

    rng = random.Random(1)
    members = join(3)
    tokens, is_held, open_round, arrived = [], False, 0, set()
    for step in range(100):
        if step == 50:
            if is_held:
                space.run(lambda section, token=tokens[-1]: plan(section).lock.release(token))
            space.run(lambda section, member=members[2]: plan(section).barrier.leave(member))
            survivor, _ = join(2)
            kill_after(cluster, rng.randrange(2, 12), take_the_lock_and_join, name)
            with pytest.raises(holdfast.Lapsed):
                space.run(lambda section, member=survivor: plan(section).barrier.wait(member, 0, 60))
            tokens.append(space.run(lambda section: plan(section).lock.acquire(wait=60)))
            assert tokens[-1]
            members, is_held, open_round, arrived = join(3), True, 0, set()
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
            space.run(lambda section, member=members[nth], at=at: plan(section).barrier.arrive(member, at))
            arrived.add(nth)
        has_passed = space.run(lambda section, member=members[nth], at=at: plan(section).barrier.wait(member, at, 0))
        assert has_passed == (len(arrived) == 3)
        if has_passed:
            open_round, arrived = open_round + 1, set()
