"""While a run is starting, its `--dir` is put aside and copied back: `mv state kept; cp -a kept state`. A folder that was copied
before a save takes `--accept-loss`, and a renamed one "goes on as before". The control does the same once the program has started.
The run is paused for the copying, in place of a long replay."""
from lab import *

WORDS = [nth * STRIPE for nth in range(6)]


def start(folder, *options):
    line = [HOLDFAST, "run", "--dir", folder, *options, "--", "sh", "-c", "echo $HOLDFAST_CLUSTER; cat"]
    return subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def use_space(run, action, file=None):
    file, result = file or run.stdout.readline().strip(), None
    if file:
        with Space(file, 30000) as space:
            result = action(space)
    run.stdin.close()
    return result, run.wait()


def main(turn):
    need(use_space(start("state"), lambda it: it.put(WORDS, 1))[1] == 0, "the first run did not save")
    run = start("state")
    if FAULT:
        need(within(60, lambda: shell("ps -eww -o args").count(" --id ") >= 3, 0.002), "no nodes started")
    else:
        run.stdout.readline()
    run.send_signal(signal.SIGSTOP)
    if json.loads(Path("state/run.json").read_text())["is_saved"] != FAULT:
        say("the race was missed")
        return
    shell("mv state kept; cp -a kept state || true")
    run.send_signal(signal.SIGCONT)
    written, code = use_space(run, lambda it: it.put(WORDS, 2) or True, None if FAULT else "kept/cluster.toml")
    # Another shape stands for a job that gets other machines.
    seen = {name: use_space(start(name, "--nodes-per-machine", "4"), lambda it: it.get(WORDS))[0] for name in ("kept", "state")}
    allowed = (None, [2] * 6) if written else ([1] * 6,)
    promise(all(it in allowed for it in seen.values()), f"{2 if written else 1} was confirmed last, that run exited with {code}, and the next runs read {seen}")
