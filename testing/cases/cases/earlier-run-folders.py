"""Release 0.2.0, or in the later tries 0.3.0 or 0.4.0, leaves a folder of `holdfast run`: saved or killed, with or without `--disks`, and perhaps renamed since.
This release must go on from it with every commit, save it, and go on again from the disks and from the backup."""
from lab import *

TRIES, SHARE = 15, 0.08
WORDS = [nth * STRIPE for nth in range(16)]
PROGRAM = f'"{sys.executable}" -B "{CASES.parent / "lab.py"}" program "$HOLDFAST_CLUSTER" <call >answer'


def run(options: list[str], call: list[object], ending: str = "true") -> tuple[int, list[object]]:
    Path("call").write_text(json.dumps(call))
    Path("answer").write_text("[null]")
    holdfast = Path(os.environ["LAB_PROJECT"]) / "target/release/holdfast"
    code = subprocess.call([holdfast, "run", *options, "--", "sh", "-c", f"{PROGRAM}; {ending}"])
    return code, json.loads(Path("answer").read_text())


def main(turn: int) -> None:
    release, turn = [second_release, third_release, previous_release][turn // 5](), turn % 5
    is_killed, disks = turn in (1, 3, 4), ["--disks", "disks"] if turn >= 2 else []
    use(release if FAULT else PROJECT)
    code, answer = run(["--dir", "state", *disks], ["put", WORDS, 1], "kill -9 $PPID" if is_killed else "true")
    need(answer[0] == "HF_OK" and code == (-9 if is_killed else 0), "the first run failed")
    need(within(60, lambda: " node --cluster" not in shell("ps -eww -o args")), "its nodes have not ended")
    folder = str(Path("state").rename("renamed" if turn == 4 else "state"))

    use(PROJECT)
    options = ["--dir", folder, *disks]
    outcome = run(options, ["get", WORDS])
    promise(outcome == (0, ["HF_OK", [1] * len(WORDS)]), f"this release's first run gave {outcome}")
    code, answer = run(options, ["put", WORDS[1:], 2])
    promise((code, answer[0]) == (0, "HF_OK"), f"its second run exited with {code} after {answer}")
    outcome = run(["--dir", folder, "--disks", "others"], ["get", WORDS])
    promise(outcome == (0, ["HF_OK", [1] + [2] * (len(WORDS) - 1)]), f"its run from the backup gave {outcome}")
