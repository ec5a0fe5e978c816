"""A folder of release 0.4.0 restores, and its chain is not added to, since it may have two pasts.

Until `upgrade --finish` the operator may go back, so each release restores the other's points. The nodes of 0.4.0 serve both commands."""
from lab import *

LIMIT_S, SHARE = 200, 0.1
WORDS = [nth * STRIPE for nth in range(4)]


def main(turn):
    os.environ["XDG_STATE_HOME"] = str(Path.cwd() / "state")
    last = earlier("4d75c084")
    use(last)
    cluster = Cluster(3, homes=3).found()
    steps = [(last, "a whole copy"), (last, "since point 1"), (PROJECT, "a whole copy"), (PROJECT, "since point 3")]
    for word, (release, what) in zip(WORDS, steps):
        need(cluster.put([word], 7) == "HF_OK", "a write failed")
        said = shell(f"'{release}/target/release/holdfast' backup --cluster {cluster.file} --to backups")
        promise(what in said, f"not {what}: {said}")
    cluster.stop_all()
    for point, release in (2, PROJECT), (4, PROJECT), (4, last):
        use(release)
        target = Cluster([f"127.0.0.1:{7100 + 4 * point}"], homes=3, replicas=1, name=f"new{point}{release.name}")
        target.start(0, prefix=[])
        need(target.is_healthy(), "the new cluster did not become healthy")
        done = target.command(f"restore --from backups --point {point}")
        promise(done.returncode == 0, f"{release.name} cannot restore point {point}: {last_line(done.stdout)}")
        promise(target.get(WORDS) == [7] * point + [0] * (4 - point), f"{release.name} restores point {point} wrongly")
        target.stop_all()
