"""Programs stay attached and busy while most nodes or all restart, and while all go back to copies of their directories. Some programs attach
in a past that is given up, and others take their epochs. No try may mix two states, and each append must be in the log just if it was confirmed,
unless the nodes have gone back since. In the control nothing goes back."""
from lab import *

SHARE, LIMIT_S, TRIES = 0.25, 900, 2
LOG, WRITERS = 16 * STRIPE, {"4", "5", "6", "7"}


class Witness:
    def __init__(self, nth: int, *arguments: str) -> None:
        self.record, self.only_reads = Path(f"../witness-{nth}.txt"), len(arguments) > 1
        with open(self.record, "w") as record:
            self.process = subprocess.Popen(["./witness", *arguments], stdout=record)

    def lines(self) -> list[list[str]]:
        return [line.split() for line in self.record.read_text().split("\n")[:-1]]

    def has_appended(self, since: float) -> bool:
        kinds = {it[0] for it in self.lines() if it[2:3] == ["HF_OK"] and float(it[3]) > since}
        return self.only_reads or kinds >= WRITERS - {"5"}


def main(turn: int) -> None:
    def go_on() -> None:
        since = time.monotonic()
        for it in witnesses:
            promise(within(120, lambda it=it: it.has_appended(since), 0.3), f"the program of {it.record} does not go on")
        say(f"all go on after {time.monotonic() - since:.1f} s")

    def attach(*arguments: str) -> None:
        witnesses.append(Witness(len(witnesses), *arguments))

    def restart(*nodes: int, meanwhile=lambda: None) -> tuple[float, float]:
        cluster.kill(*nodes)
        stopped = time.monotonic()
        meanwhile()
        time.sleep(random.choice([0, 1, 6]))
        started = time.monotonic()
        cluster.start_again(*nodes)
        promise(cluster.is_healthy(120), "the cluster does not start again")
        return stopped, started

    def copy() -> None:
        shell("rm -rf copies && mkdir copies && cp -a c-? copies")

    def put_back() -> None:
        shell("rm -rf c-? *.founded state && mv copies/* .")

    os.environ["XDG_STATE_HOME"] = str(Path.cwd() / "state")
    nodes = range([3, 5][turn % 2])
    cluster, witnesses, given_up = Cluster(len(nodes), homes=3).found(), [], []
    need(cluster.command("grant read-only --out reader.toml").returncode == 0, "the grant failed")
    build_c("witness.c")
    attach(cluster.file)
    attach("reader.toml", "only reads")
    for _ in range(2):
        go_on()
        restart(*random.sample(nodes, len(nodes) - 1))
        go_on()
        _, copied = restart(*nodes, meanwhile=copy)
        attach(cluster.file)
        go_on()
        witnesses[-1].process.send_signal(signal.SIGSTOP)
        _, gone_back = restart(*nodes, meanwhile=put_back if FAULT else lambda: None)
        given_up += [(copied, gone_back)] * FAULT
        attach(cluster.file)
        time.sleep(1)
        witnesses[-2].process.send_signal(signal.SIGCONT)
    go_on()
    for it in witnesses:
        it.process.terminate()
    promise(not any(it.process.wait(120) for it in witnesses), "a program has failed")

    with Space(cluster.file, 120_000) as space:
        log = memoryview(space.read([LOG], 8 * space.get([0])[0])[0]).cast("Q").tolist()
    tokens = set(log)
    promise(len(tokens) == len(log), "an append was made twice")
    for line in (line for it in witnesses for line in it.lines()):
        promise(line[0] != "TORN", f"a try of kind {line[1]} has mixed two states")
        is_logged, status, began, ended = int(line[1]) in tokens, line[2], float(line[3]), float(line[4])
        may_be_given_up = any(began < end and ended > start for start, end in given_up)
        promise(status != "HF_OK" or is_logged or may_be_given_up, f"a confirmed append is lost: {line}")
        promise(status in ("HF_OK", "HF_UNKNOWN", "HF_FORGOTTEN") or not is_logged, f"an append that failed is in the log: {line}")
        promise(status != "HF_FORGOTTEN" or may_be_given_up, f"an outcome is forgotten: {line}")
    say(len(log), "appends")
