"""A program and a command of this release meet a running cluster of 0.3.0, and its nodes are told to restart into this release. Each is
refused with the step that is missing, and the cluster serves on. In the control it is of 0.4.0, and nothing is refused."""
from lab import *


def install(release: Path) -> None:
    os.symlink(release / "target/release/holdfast", "new")
    os.replace("new", "holdfast")


def main(turn: int) -> None:
    release = third_release() if FAULT else previous_release()
    use(release)
    install(release)
    cluster = Cluster(3, homes=1)
    for id in range(3):
        cluster.lines[id] = [*on(id), Path.cwd() / "holdfast", "node", "--cluster", cluster.file, "--id", str(id), "--dir", cluster.dir(id)]
    cluster.start_again(0, 1, 2)
    need(cluster.is_healthy(120) and cluster.put([0], 1) == "HF_OK", "the earlier release did not serve")
    need(within(60, lambda: cluster.status()["level"] >= 2), "it did not leave level 1, at which it founds a cluster")

    install(PROJECT)
    answers = {"`restart`": cluster.command("restart --timeout 180", 200).stdout}
    use(PROJECT)
    answers["`status`"] = cluster.command("status").stdout
    try:
        with Space(cluster.file, 20_000) as space:
            answers["a program"] = str(space.get([0]))
    except Refused as refusal:
        answers["a program"] = refusal.words
    for who, words in answers.items():
        promise(not FAULT or "upgrade --finish" in words, f"{who} does not name the missing step: {words}")
    use(release)
    promise(cluster.is_healthy(60) and cluster.get([0]) == [1], "the cluster does not serve on")
