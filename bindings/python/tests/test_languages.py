"""Data that C++ and Rust programs wrote, and read back."""

import re
import sys
from pathlib import Path
from typing import Annotated

import numpy as np
import pytest
from conftest import wait_until

import holdfast
from holdfast import Span, Struct, f64, i8, u16

HERE = Path(__file__).parent
SIDE = 20


def compile_depot(cluster, standard):
    flags = cluster.run("pkg-config", "--cflags", "--libs", "holdfast-plain").split()
    program = cluster.folder / f"depot-{standard}"
    cluster.run("g++", f"-std={standard}", HERE / "programs/depot.cpp", *flags, "-o", program)
    return program


@pytest.fixture(scope="module")
def depot(cluster):
    return compile_depot(cluster, "c++20")


def test_python_reads_and_changes_what_cpp_stored(cluster, space, name, depot):
    def body(section):
        stored = section.root(name)
        first = stored.first
        assert (first.is_fragile, first.kilos, first.code, first.offset, first.zone) == (True, 12.5, b"NY-1", -3, 100)
        assert stored.by_name["last"] == first.next and first.next.next is None
        assert holdfast.record(first.next).tolist() == (False, 0.25, b"LAST", 0)
        assert (stored.town, stored.motto) == (b"Rye", b"too long to lie within the string")
        assert stored.docks.numpy().tolist() == [3, -1, 4]
        assert isinstance(stored.rates, holdfast.Opaque)
        assert stored.due.pop() == (4, -40)
        for refused in (lambda: setattr(stored, "town", b"Troy"), lambda: section.new(holdfast.type_of(stored))):
            with pytest.raises(TypeError, match="only C"):
                refused()
        with pytest.raises(OverflowError):
            first.offset = 16
        first.offset = -16
        stored.by_name["added"] = section.new(holdfast.type_of(stored).find("Parcel"), {"code": b"PY", "kilos": 2})
        stored.due.push(1, 11)
        stored.docks[1] = 9
        section.set_root(f"{name} again", stored)

    cluster.run(depot, "fill", name)
    space.run(body)
    assert cluster.run(depot, "report", f"{name} again") == "-16 100 PY 2 11 9"


def test_python_reads_the_standard_containers(cluster, space, name, depot):
    def body(section):
        stored = section.root(name)
        assert list(stored.rates) == stored.rates.numpy().tolist() == [(key, -key) for key in range(100)]
        assert list(stored.log) == list(range(-100, 100)) and len(stored.log) == 200
        assert [list(crew) for crew in stored.crews] == [[b"Al", b"Bo"], []]
        assert {key: wide.number for key, wide in stored.bays} == {1: 2, 3: 4}
        assert 5 in stored.rates and -5 not in stored.rates and 3 in stored.bays and -7 in stored.log
        assert (stored.waiting, stored.some, stored.none) == ([8, 6], 30, None)

    cluster.run(depot, "fill", name)
    space.run_read_only(body)


def test_fields_of_cpp17_go_by_their_position(cluster, space, name):
    cluster.run(compile_depot(cluster, "c++17"), "count", name)
    assert space.run_read_only(lambda section: section.root(name).f1) == 2.5


def test_cpp_opens_a_struct_that_python_declared(cluster, space, name, depot):
    class Tally(Struct):
        small: i8
        mean: f64
        counts: Annotated[Span[u16], 3]

    space.run(lambda section: section.set_root(name, Tally(small=-1, mean=2.5, counts=[1, 2, 3])))
    assert cluster.run(depot, "tally", name) == "-1 2.5 3"


@pytest.fixture(scope="module")
def freight(cluster):
    """The Rust solver's command, once it has loaded a grid of streets."""
    nodes = np.arange(1, SIDE * SIDE + 1).reshape(SIDE, SIDE)
    streets = [pair for grid in (nodes, nodes.T) for pair in zip(grid[:-1].flat, grid[1:].flat, strict=True)]
    arcs = "".join(f"a {one} {other} 100\na {other} {one} 100\n" for one, other in streets)
    (cluster.folder / "grid.gr").write_text(f"p sp {nodes.size} {2 * len(streets)}\n{arcs}")
    command = ("freight", "--cluster", cluster.file)
    cluster.run(*command, "load", "--graph=grid.gr", "--trucks=30", "--shipments=200", "--shards=16")
    return command


def audit(section):
    """Checks what only holds between the solver's sections, and returns the number of dispatches."""
    world = section.root("freight")
    trucks, shipments, due = world.trucks.numpy(), world.shipments.numpy(), world.due.numpy()
    routed = shipments[shipments["stop"] != 0]
    assert (trucks["visit_count"].sum(), trucks["load"].sum()) == (len(routed), routed["weight"].sum())
    claimed = [priority for priority, _ in world.due.claimed()]
    assert sorted([*due["priority"], *claimed]) == sorted(shipments["due"])
    for truck in world.trucks:
        assert all(visit.stop.truck == truck for visit in truck.visits[: truck.visit_count])
    dispatches = sum(tallies.numpy()["count"].sum() for tallies in world.crews.values())
    assert dispatches == shipments["dispatches"].sum()
    return dispatches


def test_every_snapshot_of_the_running_solver_adds_up(cluster, space, freight):
    seen = set()
    with cluster.running(*freight, "work"):
        while len(seen) < 20:
            seen.add(space.run_read_only(audit))


def test_the_solver_accepts_what_python_changed(cluster, space, freight):
    def postpone(section):
        world = section.root("freight")
        _, shipment = world.due.entries()[3]
        assert world.due.reprioritize(shipment.due, shipment, shipment.due + 1000)
        shipment.due += 1000
        world.roads.arcs[5].time += 7
        world.roads.total_time.value += 7

    space.run(postpone)
    cluster.run(*freight, "verify")


def test_the_example_plots_the_routes(cluster, space, freight):
    with cluster.running(*freight, "work"):
        wait_until(lambda: space.run_read_only(audit) > 50)
        said = cluster.run(sys.executable, HERE.parent / "examples/routes.py", cluster.file, "--out", "routes.svg")
    shipments, routes = map(int, re.match(r"(\d+) shipments on (\d+) routes", said).groups())
    assert 0 < routes <= shipments <= 200
    assert (cluster.folder / "routes.svg").read_text().count("stroke-width: 0.8") == routes
