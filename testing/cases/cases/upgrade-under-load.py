"""A real cluster of 0.4.0, with the key files that it granted, is upgraded under load, goes back, and is upgraded for good.
Programs of both releases count all the while. None may fail, and no count may be lost or made twice."""
from lab import *

SHARE, LIMIT_S = 0.2, 900
WORDS = [nth * STRIPE for nth in range(6)]


class Counter:
    def __init__(self, release, name):
        use(release)
        os.rename(build_c("counter.c"), name)
        self.record = Path(f"{name}.txt")
        with open(self.record, "w") as record:
            self.process = subprocess.Popen([f"./{name}", "program.toml"], stdout=record)

    def goes_on(self):
        before = self.record.stat().st_size
        promise(within(120, lambda: self.record.stat().st_size > before + 100), f"{self.record} has stopped growing")

    def stop(self):
        self.process.terminate()
        promise(self.process.wait() == 0, f"the program of {self.record} has failed")
        return [int(line) for line in self.record.read_text().split()]


def install(release):
    use(release)
    os.symlink(release / "target/release/holdfast", "new")
    os.replace("new", "holdfast")


def main(turn):
    def order(line):
        done = cluster.command(f"{line} --timeout 180", 200)
        promise(done.returncode == 0 and cluster.is_healthy(120), f"`{line}` has failed: {done.stdout}")

    install(previous_release())
    cluster = Cluster(3, homes=3)
    for grant in "node --id 0,1,2 --out nodes.toml", "program --out program.toml":
        need(cluster.command(f"grant {grant}").returncode == 0, "a grant failed")
    for id in range(3):
        cluster.lines[id] = [*on(id), Path.cwd() / "holdfast", "node", "--cluster", "nodes.toml", "--id", str(id), "--dir", cluster.dir(id)]
    cluster.start_again(0, 1, 2)
    need(cluster.is_healthy(120), "0.4.0 did not become healthy")
    old, new = Counter(previous_release(), "older"), Counter(PROJECT, "newer")
    promise(cluster.command("upgrade --finish --timeout 0").returncode, "an upgrade that has not begun is called done")
    for release in PROJECT, previous_release(), PROJECT:
        install(release)
        order("restart")
        old.goes_on()
        new.goes_on()
    counts = old.stop()
    order("upgrade --finish")
    promise(within(60, lambda: cluster.status()["level"] == 4), "the cluster is not at level 4")
    new.goes_on()
    counts += new.stop()
    cluster.kill(0, 1, 2)
    cluster.start_again(0, 1, 2)
    promise(cluster.is_healthy(120), "the upgraded cluster does not start again")
    promise(sorted(counts) == list(range(1, len(counts) + 1)), "a count was confirmed twice, or never")
    with Space("program.toml", 120_000) as space:
        promise(space.get(WORDS) == [len(counts)] * len(WORDS), "a confirmed count is lost")
