"""Two builds of one struct, of which the later has named some spare bytes."""

import random
from typing import Annotated

import pytest
from victim import kill_after

import holdfast
from holdfast import OrderedMap, Spare, Struct, f64, i64


class Old(Struct):
    miles: i64
    spare: Annotated[Spare, 16]


class New(Struct):
    miles: i64
    fuel: f64
    spare: Annotated[Spare, 8]


def test_an_old_build_carries_a_new_field(space, name):
    space.run(lambda section: section.set_root(name, Old(miles=1)))
    with pytest.raises(holdfast.Invalid, match="record_layout"):
        space.run(lambda section: section.root(name, New).fuel)
    space.run(lambda section: section.record_layout(name, New))

    def refuel(section):
        truck = section.root(name, New)
        assert truck.fuel == 0
        truck.fuel = 7.5

    def move(section):
        truck = section.root(name, Old)
        truck.miles += 1
        trucks = section.new_span(Old, 2)
        trucks[0] = holdfast.copy(truck)
        trucks[1] = holdfast.record(trucks[0])
        section.set_root(name, trucks[1])

    def look(section):
        truck = section.root(name)
        return truck.miles, truck.fuel

    space.run(refuel)
    space.run(move)
    assert space.run(look) == (2, 7.5)


class OldFleet(Struct):
    trucks: OrderedMap[i64, Old]
    steps: i64


class NewFleet(Struct):
    trucks: OrderedMap[i64, New]
    steps: i64


def moves_of(step):
    """A truck drives from one key to the other, if it is there. Most keys ascend."""
    rng = random.Random(step)
    return [(step * 20 - rng.randrange(200), rng.choice([1, 1, 1, -1]) * (step * 20 + nth)) for nth in range(10)]


def drive(space, _, name, build):
    of = New if build == "new" else Old

    def step(section):
        fleet = section.root(name, NewFleet if build == "new" else OldFleet)
        for start, end in moves_of(fleet.steps):
            truck = section.new(of, fleet.trucks.pop(start, of(miles=0)))
            truck.miles += 1
            if build == "new":
                truck.fuel += fleet.steps
            fleet.trucks[end] = holdfast.copy(truck)
            section.free(truck)
        fleet.steps += 1

    space.run(step)


def test_old_and_new_builds_that_are_killed_keep_an_ordered_map_as_a_model_does(cluster, space, name):
    def settle(section):
        """This write settles the victim's last step, and skips one."""
        fleet = section.root(name, NewFleet)
        fleet.steps += 1
        return fleet.steps - 1, [(key, (truck.miles, truck.fuel)) for key, truck in fleet.trucks.range()]

    space.run(lambda section: section.set_root(name, OldFleet(trucks=section.create(OrderedMap[i64, Old]))))
    space.run(lambda section: section.record_layout(name, NewFleet))
    rng, model, first = random.Random(1), {}, 0
    for build in "new", "old", "new":
        confirmed = first + kill_after(cluster, rng.randrange(30, 60), drive, name, build)
        made, found = space.run(settle)
        assert made in (confirmed, confirmed + 1)
        for step in range(first, made):
            for start, end in moves_of(step):
                miles, fuel = model.pop(start, (0, 0))
                model[end] = (miles + 1, fuel + (step if build == "new" else 0))
        assert found == sorted(model.items())
        first = made + 1
