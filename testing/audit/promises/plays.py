"""The scenarios. Each starts a cluster under load, strikes it, and reads what is left."""

import json
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from time import monotonic_ns as now
from time import sleep

from stage import SEATS, Nodes, Process, Stage

MIB = 2**20
SHORT_LOG = ["--log-limit", "16MiB"]
# Of 320 MiB, the homes that a node leads fit, and the ones that it follows do not. The disk counts as fast enough.
LITTLE_MEMORY = ["--memory-limit", "384MiB", "--memory-budget", "64MiB", "--least-reads-per-s", "0"]


def await_workers(cluster: Nodes, command: Process) -> list[int]:
    while not (workers := cluster.workers()) and command.poll() is None:
        sleep(0.002)
    return workers


def disturb(stage: Stage, cluster: Nodes, command: Process, how: str) -> None:
    """Strikes once the nodes have begun their shares of a backup or a restore."""
    if how == "nothing":
        return
    await_workers(cluster, command)
    sleep(stage.rng.uniform(0, 0.08))
    stage.lab.expect(command.poll() is None, "not-vacuous", f"the command had ended before the kill of {how}")
    if how == "the command":
        command.kill()
    elif how == "the workers":
        for worker in cluster.workers():
            with suppress(ProcessLookupError):
                os.kill(worker, signal.SIGKILL)
    elif how == "every node":
        stage.restart(cluster, *cluster.nodes)
    else:
        stage.restart(cluster, stage.rng.choice(sorted(cluster.nodes)))


def back_up(stage: Stage, how: str) -> None:
    folder, cluster = stage.lab.folder / "backups", stage.cluster
    # A backup may slow writers down, so no time bound holds.
    with stage.fault(f"back up into a folder, and kill {how}", single=False):
        before, began = set(folder.glob("point-*")), now()
        command = cluster.begin("backup", "--to", folder)
        disturb(stage, cluster, command, how)
        succeeded = cluster.end(command, must=how not in ("the command", "every node"))
        points = set(folder.glob("point-*")) - before
        stage.lab.expect(len(points) == 1 or not succeeded, "commands-work", "a backup added no point")
        for point in points:
            source = [folder, "--point", point.name.removeprefix("point-")]
            stage.backups.append((point.name, source, began, now(), stage.grown_to))


def back_up_to_file(stage: Stage) -> None:
    with stage.fault("back up into a file, and kill a node", single=False):
        file, began = stage.lab.folder / "file.backup", now()
        command = stage.cluster.begin("backup", "--out", file)
        sleep(0.1)
        stage.restart(stage.cluster, stage.any_node())
        stage.cluster.end(command, must=True)
        stage.backups.append(("the file", [file], began, now(), stage.grown_to))


def restore_all(stage: Stage, *faults: str) -> None:
    """Restores each backup into a new cluster. The first ones meet these faults, and every other has a new shape."""
    shape = len(stage.cluster.machines), 2 * len(stage.cluster.machines)
    stage.cluster.discard()
    for number, (name, source, began, ended, space) in enumerate(stage.backups):
        how = faults[number] if number < len(faults) else "nothing"
        nodes, homes = (3, stage.rng.choice([1, 5, 7])) if number % 2 else shape
        stage.lab.say(f"restore {name} onto {nodes} nodes with {homes} homes, and kill {how}")
        target = Nodes(stage.lab, stage.tools, f"restored{number}", nodes, homes, stage.cluster.flags)
        if space:
            target.must("grow", "--space", space)
        command = target.begin("restore", "--from", *source)
        disturb(stage, target, command, how)
        if not target.end(command, must=how not in ("the command", "every node")):
            sleep(5)  # One restore runs at a time, and a killed one counts until it is fenced.
            target.until("a restore that was cut short can be run again", lambda: target.status().get("nodes"))  # noqa: B023
            target.must("restore", "--from", *source)
        target.healthy()
        program = stage.alone(target, "inspect")
        stage.lab.note("moment", program=program, name=name, final=False, began=began, ended=ended)
        target.discard()


def short(stage: Stage) -> None:
    """A small record with a kill and a backup, from which the forgeries are made."""
    stage.begin(3, 4, SHORT_LOG, callers=10)
    stage.strike_program("kill", 1)
    back_up(stage, "nothing")
    stage.finish()
    restore_all(stage)


def control(stage: Stage) -> None:
    """Loses commits on purpose, by putting every disk back, so that the whole check can be seen to fail."""
    stage.begin(3, 4, SHORT_LOG, callers=10)
    nodes = list(stage.cluster.nodes)
    with stage.fault("kill every node, and copy the disks", single=False):
        stage.cluster.kill(*nodes)
        copies = [stage.copy_disk(node) for node in nodes]
        stage.cluster.start(*nodes)
    with stage.fault("put every disk back", single=False):
        for seat in range(SEATS):
            stage.kill_program(seat)
        stage.cluster.kill(*nodes)
        for node, copy in zip(nodes, copies, strict=True):
            stage.put_back(node, copy)
        stage.cluster.start(*nodes)
        stage.cluster.healthy()
        for seat in range(SEATS):
            stage.start_program(seat)
    stage.finish()


def faults(stage: Stage) -> None:
    """Kills, pauses and cuts of nodes and programs, an empty and an old disk, and then several faults at once."""
    stage.begin(5, 32, SHORT_LOG)
    for how in stage.rng.sample(["kill", "pause", "cut"], 3):
        stage.strike_node(how, stage.any_node())
        stage.strike_node(how, stage.root_leader(), "the root's leader")
        stage.strike_program(how, stage.rng.randrange(SEATS))
    stage.strike_node("empty", stage.any_node())
    stage.old_disk(stage.any_node())
    stage.kill_all_nodes()
    with stage.fault("twelve kills of nodes and programs, in quick succession", single=False):
        for _ in range(12):
            stage.restart(stage.cluster, *stage.rng.sample(range(5), stage.rng.choice([1, 1, 2])))
            sleep(stage.rng.uniform(0, 1))
            if stage.rng.random() < 0.4:
                stage.kill_program(seat := stage.rng.randrange(SEATS))
                stage.start_program(seat)
    stage.finish()


def note_cold(stage: Stage) -> None:
    def coldest() -> int:
        return int(min(node["cold_bytes"] for node in stage.cluster.status()["nodes"]))

    stage.cluster.until("every node has cold pages", lambda: coldest() > 32 * MIB)
    stage.figure("MiB cold on every node", coldest() / MIB)


def kill_during_replay(stage: Stage) -> None:
    """Of three nodes, one restarts and cannot end its replay. Another dies 3 s later, and the programs must go on."""
    cluster, first = stage.cluster, stage.any_node()
    second, hold = stage.any_node(but=first), cluster.hold_file(first)
    with stage.fault(f"restart node {first}, hold its replay, and kill node {second}"):
        hold.touch()
        stage.restart(cluster, first)
        sleep(3)
        cluster.kill(second)
        sleep(0.1)
        stage.goes_on()
        sleep(1)
        stage.lab.expect(hold.stat().st_size, "not-vacuous", "no replay was held")
        hold.unlink()
        cluster.start(second)


def kill_just_after_start(stage: Stage) -> None:
    first, delay = stage.any_node(), stage.rng.uniform(0.05, 0.8)
    second = stage.any_node(but=first)
    with stage.fault(f"restart node {first}, and {delay:.2f} s later node {second}", single=False):
        stage.restart(stage.cluster, first)
        sleep(delay)
        stage.restart(stage.cluster, second)


def replay(stage: Stage) -> None:
    """Nodes with enough data to vote before their replay by default, and a second death just after."""
    stage.begin(3, 320)
    for _ in range(3):
        kill_during_replay(stage)
        kill_just_after_start(stage)
    stage.old_disk(stage.any_node())
    stage.finish()


def cold(stage: Stage) -> None:
    """Nodes whose followers keep their pages on disk, so that each failover goes to a cold replica."""
    stage.begin(3, 320, LITTLE_MEMORY)
    note_cold(stage)
    for how in stage.rng.sample(["kill", "pause", "cut", "empty"], 4):
        stage.strike_node(how, stage.any_node())
    back_up(stage, "nothing")
    kill_during_replay(stage)
    kill_just_after_start(stage)
    stage.kill_all_nodes()
    note_cold(stage)
    back_up(stage, "a node")
    stage.finish()
    restore_all(stage, "nothing", "a node")


def backups(stage: Stage) -> None:
    """Points of one folder, with kills during backups and restores. Each point is restored and judged."""
    stage.begin(5, 64, SHORT_LOG)
    for how in ("a node", "nothing", "the workers", "the command", "a node"):
        back_up(stage, how)
    stage.strike_node("kill", stage.any_node())
    for how in ("nothing", "every node", "nothing"):
        back_up(stage, how)
    back_up_to_file(stage)
    stage.finish()
    restore_all(stage, "a node", "the workers", "the command", "every node", "a node")


def crowd(stage: Stage) -> None:
    """Calls from 4,000 threads, while their executors, their callers and nodes fail."""
    stage.begin(3, 16, callers=1000, think_ms=500)
    for how in stage.rng.sample(["kill", "pause", "cut"], 3):
        stage.strike_program(how, stage.executor(), "the executor, program")
        stage.strike_node(how, stage.any_node())
    stage.strike_program("kill", (stage.executor() + 1) % SEATS)
    stage.kill_all_nodes()
    stage.finish()


def grow_to(stage: Stage, space: str, gib: int, how: str) -> None:
    cluster = stage.cluster
    with stage.fault(f"grow to {space}, and kill {how}", single=how != "every node"):
        command = cluster.begin("grow", "--space", space)
        sleep(stage.rng.uniform(0.02, 0.3))
        nodes = list(cluster.nodes) if how == "every node" else [stage.root_leader()]
        stage.restart(cluster, *nodes)
        if not cluster.end(command):
            cluster.healthy()
            cluster.can("grow", "--space", space)
        cluster.until("the space has grown", lambda: cluster.status().get("space_bytes") == gib * 2**30)
    stage.grown_to = space


def grow(stage: Stage) -> None:
    """The space grows amid kills, and takes blocks that did not fit. In the end, freed blocks give their room back."""
    stage.begin(4, 16, SHORT_LOG)
    back_up(stage, "nothing")
    grow_to(stage, "32GiB", 32, "the root's leader")
    stage.strike_node("kill", stage.any_node())
    back_up(stage, "nothing")
    grow_to(stage, "128GiB", 128, "every node")
    stage.strike_node("empty", stage.any_node())
    back_up(stage, "a node")
    stage.finish()
    used = stage.cluster.status()["used_bytes"]
    program = stage.alone(stage.cluster, "clear")
    freed = json.loads((stage.lab.folder / f"{program}.record").read_text().splitlines()[-1])["bytes"]
    stage.restart(stage.cluster, stage.any_node())
    stage.cluster.healthy()
    sleep(3)
    returned = used - stage.cluster.status()["used_bytes"]
    stage.figure("KiB freed", freed / 1024)
    stage.figure("KiB that came back", returned / 1024)
    # Some small blocks share their pages with the collections' own.
    stage.lab.expect(returned > 0.9 * freed, "room-comes-back", f"of {freed} bytes freed, {returned} came back")
    restore_all(stage)


def full(stage: Stage) -> None:
    """Only the ordered map, by sections and calls, while the space keeps filling up. Inserts alone may be refused."""
    stage.role = "map"
    stage.begin(3, 1, SHORT_LOG)
    for how in ["nothing", "a node", "a program"] * 3:
        with stage.fault(f"fill the space, and kill {how}", single=False):
            filler = stage.client(None, stage.cluster, "fill")
            sleep(stage.rng.uniform(0.5, 1.5))
            if how == "a node":
                stage.restart(stage.cluster, stage.any_node())
            elif how == "a program":
                stage.kill_program(seat := stage.executor())
                stage.start_program(seat)
            stage.lab.expect(stage.lab.finish(filler, "the filler")[0], "recovers", "the filler failed")
    stage.finish()


PLAYS: dict[str, Callable[[Stage], None]] = {
    play.__name__: play for play in (short, control, faults, replay, cold, backups, crowd, grow, full)
}
