"""The scenarios. Each is a function of a `Run`, whose cluster is healthy and under load."""
import hashlib
import math
import select
import shutil
import sys
import threading
from pathlib import Path
from time import monotonic_ns as now, sleep

from judge import SECOND
from lab import SEATS, Cluster, Load, Miss, address, kill, pause

SCENARIOS = {}


def scenario(nodes, *init, gateways=None):
    def register(function):
        SCENARIOS[function.__name__.replace("_", "-")] = (function, nodes, init, gateways)
        return function
    return register


class Run:
    def __init__(self, lab, rng, nodes, init, gateways, other_release):
        self.lab, self.rng, self.other_release = lab, rng, other_release
        self.cluster = Cluster(lab, "cluster", nodes, 2 * nodes, *init)
        self.load = Load(self.cluster, rng, gateways)
        self.fault = self.load.fault
        self.afterwards = []  # What to do once the load has stopped.

    def finish(self):
        """Kills the programs in mid-commit, and reads what they have left."""
        self.load.goes_on()
        self.lab.note("fault", text="the end", single=False, victims=[], began=now(), ended=math.inf)
        self.load.kill(*range(SEATS))
        self.cluster.read("all")
        self.kill_all()
        for step in self.afterwards:
            step()

    def any_node(self):
        return self.rng.choice(sorted(self.cluster.nodes))

    def strike(self, how, node, whom="node"):
        with self.fault(f"{how} {whom} {node}"):
            if how == "kill":
                self.cluster.kill(node)
                sleep(self.rng.choice([0, 1, 4]))
                self.cluster.start(node)
            elif how == "pause":
                pause(self.cluster.nodes[node], self.rng.choice([1, 6]))
            else:
                self.cut(self.cluster.machines[node])

    def strike_program(self, how):
        seat = self.rng.randrange(SEATS)
        with self.fault(f"{how} program {self.load.programs[seat].number}", victims=[seat]):
            if how == "kill":
                self.load.kill(seat)
                self.load.start(seat)
            elif how == "pause":
                pause(self.load.programs[seat], 6)
            else:
                self.cut(self.load.machines[seat])

    def cut(self, *machines):
        self.lab.cut(self.rng.choice([1.5, 6]), *machines)

    def single_faults(self):
        """Each of kill, pause and cut, for a node, the root's leader and a program."""
        deck = [(how, whom) for how in ("kill", "pause", "cut") for whom in ("node", "the root's leader", "program")]
        for how, whom in self.rng.sample(deck, len(deck)):
            if whom == "program":
                self.strike_program(how)
            else:
                leader = self.cluster.status()["root"]["leader"]
                self.strike(how, self.any_node() if whom == "node" or leader is None else leader, whom)

    def kill_all(self):
        nodes = sorted(self.cluster.nodes)
        self.cluster.kill(*nodes)
        return nodes

    def new_node(self):
        self.cluster.machines.append(self.lab.new_machine())
        return len(self.cluster.machines) - 1

    def order(self, *words, comes=None, goes=None, meanwhile=lambda: None, may_repeat=False):
        """Gives an order, starts the node that comes once the file lists it, and switches off the one that goes."""
        cluster = self.cluster
        command = cluster.begin(*words)
        if comes is not None:
            cluster.until("the file lists the new node", lambda: cluster.address(comes) in cluster.file.read_text() or command.poll())
            cluster.start(comes)
        meanwhile()
        if not cluster.end(command, must=not may_repeat):
            cluster.healthy()
            cluster.must(*words)
        if goes in cluster.nodes:
            cluster.kill(goes)
        status = cluster.status()
        holders = {node for group in [status["root"], *status["homes"]] for node in group["replicas"]}
        self.lab.expect(goes not in holders, "commands-work", f"node {goes} still has replicas after `{words[0]}`")
        self.lab.expect(comes in holders | {None}, "commands-work", f"node {comes} has no replica after `{words[0]}`")

    def add(self, **options):
        node = self.new_node()
        self.order("add", "--nodes", self.cluster.address(node), comes=node, **options)

    def replace(self, old, *more, **options):
        node = self.new_node()
        self.order("replace", "--id", old, "--with", self.cluster.address(node), *more, comes=node, goes=old, **options)

    def new_cluster(self, name):
        nodes = self.rng.choice([1, 3])
        return Cluster(self.lab, name, nodes, self.rng.choice([1, 2, 5, 7, 16]), "--replicas", nodes)

    def discard(self, cluster):
        cluster.kill(*cluster.nodes)
        for node in range(len(cluster.machines)):
            shutil.rmtree(cluster.directory(node))


@scenario(5)
def faults(run):
    """Single faults, and a kill of every node."""
    run.single_faults()
    with run.fault("kill every node", single=False):
        run.cluster.start(*run.kill_all())
    run.single_faults()


@scenario(4)
def members(run):
    """`add`, `remove` and `replace`, of running and dead nodes, and with a crash in the middle."""
    def crash_another(spared=None):
        node = run.rng.choice([node for node in sorted(run.cluster.nodes) if node != spared])
        sleep(run.rng.uniform(0, 0.5))
        run.lab.say(f"    and kill node {node}")
        run.cluster.kill(node)
        sleep(run.rng.choice([0, 1]))
        run.cluster.start(node)

    for _ in range(2):
        with run.fault("add a node"):
            run.add()
        with run.fault(f"remove the running node {(node := run.any_node())}"):
            run.order("remove", "--id", node, goes=node)
        with run.fault(f"replace the running node {(node := run.any_node())}"):
            run.replace(node)
        with run.fault(f"replace the dead node {(node := run.any_node())}"):
            run.cluster.kill(node)
            run.replace(node)
        with run.fault("add a node, with a crash", single=False):
            run.add(meanwhile=crash_another)
        with run.fault(f"remove the dead node {(node := run.any_node())}"):
            run.cluster.kill(node)
            run.order("remove", "--id", node, goes=node)
        with run.fault(f"replace the running node {(node := run.any_node())}, with a crash", single=False):
            run.replace(node, meanwhile=crash_another)
        with run.fault("kill every node", single=False):
            run.cluster.start(*run.kill_all())


def storm(run):
    """Overlapping kills, pauses and cuts that leave every disk intact."""
    cluster, rng = run.cluster, run.rng
    for _ in range(4):
        sleep(rng.uniform(0, 1))
        nodes = rng.sample(sorted(cluster.nodes), rng.choice([1, 1, 2, len(cluster.nodes)]))
        run.lab.say(f"    kill {nodes}")
        cluster.kill(*nodes)
        if cluster.nodes:
            other = run.any_node()
            if rng.random() < 0.5:
                pause(cluster.nodes[other], rng.uniform(0, 2))
            else:
                run.lab.cut(rng.uniform(1, 3), cluster.machines[other])
        for node in nodes:
            cluster.start(node)
            sleep(rng.uniform(0, 0.2))


def orders_in_storms(run):
    options = {"meanwhile": lambda: storm(run), "may_repeat": True}
    for _ in range(2):
        with run.fault("add a node, in a storm", single=False):
            run.add(**options)
        with run.fault(f"remove node {(node := run.any_node())}, in a storm", single=False):
            run.order("remove", "--id", node, goes=node, **options)
        with run.fault(f"replace node {(node := run.any_node())}, in a storm", single=False):
            run.replace(node, **options)


@scenario(3)
def tangle(run):
    """`add`, `remove` and `replace` in the middle of overlapping kills, pauses and cuts."""
    orders_in_storms(run)


@scenario(6, "--cells", 2, gateways=[0, 1, 2, 3, 4])
def tangle_in_cells(run):
    """The same with six nodes in two cells."""
    orders_in_storms(run)


@scenario(3)
def outage(run):
    """No majority for longer than outcomes are kept, while the owners of commits in doubt keep asking."""
    for seconds in (15, 15, 140):
        with run.fault(f"kill two nodes for {seconds} s", single=False):
            nodes = run.rng.sample(range(3), 2)
            run.cluster.kill(*nodes)
            began = now()
            sleep(seconds)
            run.lab.note("down", began=began, ended=now())
            run.cluster.start(*nodes)


@scenario(5)
def large(run):
    """Writers of 16 MiB are killed, and so are nodes under them."""
    with run.fault("writers of 16 MiB", single=False):
        run.cluster.read("slab", 0)
        machine = run.lab.new_machine()
        for turn in range(16):
            writer = run.lab.program(machine, run.cluster.file, "slab", 1000)
            record = run.lab.folder / f"{writer.number}.record"
            # The first try is recorded just before its commit.
            deadline = now() + 60 * SECOND
            while not (record.exists() and record.stat().st_size) and now() < deadline:
                sleep(0.002)
            sleep(run.rng.uniform(0, 0.2))
            if turn % 4 == 3:
                run.cluster.kill(node := run.any_node())
                sleep(2)
                run.cluster.start(node)
                run.cluster.healthy()
            kill(writer)
        run.cluster.read("slab", 1)


@scenario(3)
def control(run):
    """Must FAIL: every disk is put back to an image, which loses confirmed commits for certain."""
    cluster = run.cluster
    for step in ("image", "put back"):
        with run.fault(f"kill every node, and {step} its disk", single=False):
            nodes = run.kill_all()
            for directory in map(cluster.directory, nodes):
                if step == "image":
                    shutil.copytree(directory, directory.with_suffix(".image"))
                else:
                    shutil.rmtree(directory)
                    directory.with_suffix(".image").rename(directory)
            run.load.kill(*range(SEATS))
            cluster.start(*nodes)
            cluster.healthy()
            cluster.read("all")
            run.load.start(*range(SEATS))


def lose_a_disk_with_the_power(run):
    cluster = run.cluster
    for way in run.rng.sample(["dark", "empty", "replaced"], 3) * 2:
        lost = run.any_node()
        with run.fault(f"kill every node; {lost} loses its disk, and is {way}", single=False):
            others = [node for node in run.kill_all() if node != lost]
            shutil.rmtree(cluster.directory(lost))
            cluster.start(*others, *[lost] * (way == "empty"))
            cluster.until(f"status names node {lost} as awaited", lambda: lost in cluster.status().get("awaited", []))
            cluster.can("give-up", "--id", lost)
            sleep(1)
            run.lab.expect(lost in cluster.status().get("awaited", []), "needs-consent", "give-up acted without --accept-loss")
            if way == "replaced":
                run.replace(lost, "--accept-loss")
                continue
            cluster.must("give-up", "--id", lost, "--accept-loss")
            run.load.goes_on()
            if way == "dark":
                cluster.start(lost)


@scenario(3)
def give_up_of_three(run):
    """Every node is killed and one disk is lost. Its node stays dark, starts empty, or is replaced."""
    lose_a_disk_with_the_power(run)


@scenario(5)
def give_up_of_five(run):
    """The same with five nodes."""
    lose_a_disk_with_the_power(run)


def outages_with_no_operator(run):
    cluster, rng = run.cluster, run.rng

    def bring_back(*nodes):
        began = now()
        cluster.start(*nodes)
        leaders = lambda status: [group["leader"] for group in [status["root"], *status["homes"]]] if status else [None]
        cluster.until("every group has a leader", lambda: None not in leaders(cluster.status()))
        run.load.goes_on()
        seconds = (now() - began) / SECOND
        run.lab.say(f"    the job went on within {seconds:.1f} s")
        run.lab.expect(seconds < 15, "recovers", f"with trusted disks, the job went on only after {seconds:.1f} s")

    def lose_power(dark):
        bring_back(*(node for node in run.kill_all() if node != dark))

    def moves():
        return sum(log.read_text().count("reconfiguring") for log in cluster.folder.glob("node*.log"))

    for _ in range(2):
        with run.fault(f"kill every node, and {(dark := run.any_node())} stays dark", single=False):
            lose_power(dark)
            cluster.start(dark)
        dead, rebooted = rng.sample(rng.choice(cluster.status()["homes"])["replicas"], 2)
        with run.fault(f"kill node {dead}, and then restart node {rebooted}", single=False):
            cluster.kill(dead)
            sleep(rng.uniform(0, 4))
            cluster.kill(rebooted)
            sleep(rng.choice([0, 3]))
            bring_back(rebooted)
            cluster.start(dead)
        with run.fault(f"node {(lost := run.any_node())} loses its disk, and every node is killed in the rebuild", single=False):
            cluster.kill(lost)
            shutil.rmtree(cluster.directory(lost))
            if len(cluster.nodes) < 3:
                cluster.start(lost)
                sleep(rng.uniform(0.1, 0.8))
            else:
                before = moves()
                cluster.until("the rebuild begins", lambda: moves() > before)
            lose_power(None)
            if lost not in cluster.nodes:
                cluster.start(lost)


@scenario(3, "--trust-disks")
def trust_of_three(run):
    """With trusted disks: a dark machine, a reboot beside a dead one, and a kill of all in a rebuild. No operator helps."""
    outages_with_no_operator(run)


@scenario(5, "--repair-ms", 4000)
def trust_of_five(run):
    """The same with five nodes, which are told to trust their disks under load."""
    with run.fault("trust the disks"):
        run.cluster.must("trust-disks", "on")
    outages_with_no_operator(run)


@scenario(12, "--trust-disks", "--repair-ms", 4000)
def trust_of_twelve(run):
    """The same with twelve nodes."""
    outages_with_no_operator(run)


def spoil(run, node, how, kinds=("log-", "checkpoint-", "end-", "note")):
    """Damages one file. A running node may delete it meanwhile."""
    kind = run.rng.choice(kinds)
    try:
        files = [path for path in sorted(run.cluster.directory(node).iterdir()) if path.name.startswith(kind) and path.stat().st_size]
        if not files:
            return
        path = run.rng.choice(files)
        with path.open("r+b") as file:
            at = run.rng.randrange(len(file.read().rstrip(b"\0")) or 1)
            run.lab.say(f"    {how} node{node}/{path.name} at {at}")
            if how == "flip":
                file.seek(at)
                byte = file.read(1)[0]
                file.seek(at)
                file.write(bytes([byte ^ 1 << run.rng.randrange(8)]))
            elif how == "zero":
                file.seek(at - at % 4096)
                file.write(bytes(4096))
            elif how == "truncate":
                file.truncate(at)
            else:
                path.unlink()
    except FileNotFoundError:
        pass


@scenario(3)
def damage(run):
    """Heavy damage to one stopped node, flipped bits under a running one, and a few on every disk with a kill of all."""
    sleep(10)
    for how in run.rng.sample(["flip", "zero", "truncate", "delete"], 4) + ["flip"]:
        with run.fault(f"kill node {(node := run.any_node())}, and damage its disk"):
            run.cluster.kill(node)
            for _ in range(run.rng.choice([2, 6])):
                spoil(run, node, how)
            run.cluster.start(node)
        with run.fault(f"damage the disk of the running node {(node := run.any_node())}, and restart it"):
            for _ in range(4):
                spoil(run, node, "flip")
            sleep(2)
            run.cluster.kill(node)
            run.cluster.start(node)
        with run.fault("kill every node, and damage every disk", single=False):
            nodes = run.kill_all()
            for node in nodes * 2:
                spoil(run, node, "flip", ("log-", "checkpoint-"))
            run.cluster.start(*nodes)


@scenario(9, "--cells", 3, gateways=[0, 4, 5, 7, 8])
def gateways(run):
    """Faults of programs' gateways, of the cells' relays, and of single links, on nine nodes in three cells."""
    cluster, load = run.cluster, run.load
    for how in run.rng.sample(["kill", "pause", "cut"], 3):
        run.strike(how, run.rng.choice(load.gateways), "the gateway")
        # Node N is in cell N modulo 3, and a cell's first node is its relay.
        run.strike(how, run.rng.randrange(3), "the relay")
        seat = run.rng.randrange(SEATS)
        gateway = load.gateways[seat]
        with run.fault(f"cut program {load.programs[seat].number} from its gateway {gateway}", victims=[seat]):
            run.cut(load.machines[seat], cluster.machines[gateway])
        neighbour = run.rng.choice([node for node in range(9) if node != gateway and (node % 3 == gateway % 3 or node // 3 == gateway // 3)])
        with run.fault(f"cut the gateways {gateway} and {neighbour} from each other"):
            run.cut(cluster.machines[gateway], cluster.machines[neighbour])
    with run.fault(f"replace the dead relay {(relay := run.rng.randrange(3))}"):
        cluster.kill(relay)
        run.replace(relay)


@scenario(5)
def backups(run):
    """Backups are taken throughout single faults. Some are restored onto other layouts, and one is damaged."""
    taken, stop = [], threading.Event()

    def take():
        while not stop.wait(2):
            path, began = run.lab.folder / f"{now()}.backup", now()
            try:
                run.cluster.must("backup", "--out", path)
                taken.append((path, began, now()))
            except Miss as miss:
                run.lab.expect(False, *miss.args)

    def restore():
        # The slowest are those that met a fault.
        slowest = sorted(taken, key=lambda backup: backup[1] - backup[2])
        for number, (path, began, ended) in enumerate(slowest[:6] + slowest[6::5]):
            run.lab.say(f"restore a backup that took {(ended - began) / SECOND:.1f} s")
            cluster = run.new_cluster(f"restored{number}")
            good, bad = path.read_bytes(), path.with_suffix(".damaged")
            at = run.rng.randrange(len(good))
            for content in (good[:at], good[:at] + bytes([good[at] ^ 4]) + good[at + 1:]):
                bad.write_bytes(content)
                run.lab.expect(not cluster.can("restore", "--from", bad), "damage-is-refused", f"{path.name}, damaged at {at}, was restored")
            cluster.must("restore", "--from", path)
            run.lab.note("backup", program=cluster.read("all"), began=began, ended=ended)
            run.discard(cluster)

    thread = threading.Thread(target=take, daemon=True)
    thread.start()
    run.single_faults()
    stop.set()
    thread.join()
    run.afterwards.append(restore)


def digest(directories):
    return {path: hashlib.sha256(path.read_bytes()).digest() for directory in directories for path in directory.iterdir()}


def salvage(run):
    cluster, lab = run.cluster, run.lab
    for turn in range(2):
        sleep(4)
        lost = run.rng.sample(sorted(cluster.nodes), 2)
        with run.fault(f"kill every node, salvage without {lost}, and then bring all back", single=False):
            current = now()
            sleep(1)
            cluster.healthy()
            sleep(run.rng.uniform(0, 1))
            nodes = run.kill_all()
            down, before = now(), digest(map(cluster.directory, nodes))
            file, backup, spare = (lab.folder / f"salvage{turn}{suffix}" for suffix in (".toml", ".backup", ""))
            spare.mkdir()
            cluster.must("force", "--out", file)
            cluster.start(*(node for node in nodes if node not in lost), file=file, more=["--copy-to", spare])
            without = ["--without", ",".join(map(str, lost))]
            is_up = lambda node: node["state"] == "up" or node["id"] in lost
            cluster.until("the salvage's nodes answer", lambda: (status := cluster.status(file)) and all(map(is_up, status["nodes"])))
            lab.expect(not cluster.can("force", *without, file=file), "needs-consent", "force acted without --accept-loss")
            cluster.must("force", *without, "--accept-loss", file=file)
            cluster.must("backup", "--out", backup, file=file)
            lab.expect(not lab.finish(lab.program(None, file, "registers"), "a program")[0], "salvage", "a program read from the salvage")
            run.kill_all()
            lab.note("down", began=down, ended=now())
            lab.expect(digest(map(cluster.directory, nodes)) == before, "salvage", "the salvage changed the nodes' own directories")
            restored = run.new_cluster(f"salvaged{turn}")
            lab.expect(not restored.can("restore", "--from", backup), "needs-consent", "a salvage was restored without --accept-loss")
            restored.must("restore", "--from", backup, "--accept-loss")
            lab.note("salvage", program=restored.read("registers"), began=current)
            run.discard(restored)
            shutil.rmtree(spare)
            cluster.start(*nodes)


@scenario(3)
def salvage_of_three(run):
    """Every node is killed under load, and one disk is salvaged. Then all come back, and must have lost nothing."""
    salvage(run)


@scenario(5)
def salvage_of_five(run):
    """The same with three disks of five."""
    salvage(run)


@scenario(3)
def poison(run):
    """Calls whose procedure crashes, or hangs, in any process but their caller."""
    load = run.load
    for word in ["crash", "hang"] * 5:
        caller = load.programs[run.rng.randrange(SEATS)]
        with run.fault(f"program {caller.number} makes a call that would {word} its executor", single=False):
            print(word, file=caller.stdin, flush=True)
            if not select.select([caller.stdout], [], [], 60)[0] or not caller.stdout.readline():
                raise Miss("recovers", f"the poisoned call of program {caller.number} did not return")
            if word == "crash":
                sleep(1)
                load.start(*load.dead_seats())


@scenario(3)
def strangers(run):
    """Garbage, foreign keys, replays, eavesdropping and changed packets, from those who lack the cluster file."""
    cluster, lab = run.cluster, run.lab
    nodes = list(map(cluster.address, cluster.nodes))
    with run.fault("a stranger listens, replays and sends garbage, while a program restarts", victims=[0]):
        stranger = lab.start(None, "stranger", [sys.executable, "-B", Path(__file__).with_name("stranger.py"), run.rng.getrandbits(32), *nodes])
        cluster.until("the stranger listens", lambda: "listening" in (lab.folder / "stranger.log").read_text())
        run.load.kill(0)
        run.load.start(0)
        lab.expect(lab.finish(stranger, "the stranger")[0], "strangers", "the stranger succeeded, or could not try: see stranger.log")
        lab.say("    " + (lab.folder / "stranger.log").read_text().strip())
    with run.fault("another cluster's file is used at these addresses"):
        other = lab.folder / "other.toml"
        cluster.must("init", "--nodes", ",".join(nodes), "--homes", 6, "--space", "1GiB", "--out", other, file=False)
        lab.expect(not lab.finish(lab.program(None, other, "all"), "a program")[0], "strangers", "a program attached with another file")
        lab.expect(not cluster.can("remove", "--id", 0, "--timeout", 5, file=other), "strangers", "an order was taken with another file")
    if run.other_release:
        with run.fault("a release with another wire version asks for a backup"):
            line = [run.other_release, "backup", "--cluster", cluster.file, "--out", lab.folder / "other.backup"]
            lab.expect(not lab.finish(lab.start(None, "other-release", line), "the other release")[0], "strangers", "another version was served")
    for machine in (cluster.machines[run.any_node()], run.load.machines[run.rng.randrange(SEATS)]):
        with run.fault(f"a byte is changed in one of 200 packets from {address(machine)}", single=False):
            # Virtual links check no TCP checksum, so the change reaches the process.
            lab.filter(8, "@th,640,16 set 0x5555", f"ip saddr {address(machine)} ip protocol tcp ip length > 120 numgen random mod 200 0")
