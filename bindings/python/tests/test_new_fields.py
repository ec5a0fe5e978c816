"""Two builds of one struct, of which the later has named some spare bytes."""

from typing import Annotated

import pytest

import holdfast
from holdfast import Spare, Struct, f64, i64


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
