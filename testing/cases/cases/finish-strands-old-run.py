"""D70, D74: a cluster upgrades while its job runs, and `--finish` refuses while anything is older.

The trigger: the four steps of upgrades.md are taken on the cluster of a `holdfast run` of the previous release. The control leaves out the fourth."""
from lab import *

LIMIT_S, SHARE = 300, 0.2


def main(turn):
    def holdfast(line):
        done = attempt(f"timeout 60 ./holdfast {line} --cluster state/cluster.toml")
        say(line, done.returncode, done.stdout)
        return done.returncode

    shell(f"install '{previous_release()}/target/release/holdfast' holdfast")
    program = "touch running; until [ -e end ]; do sleep 0.1; done"
    run = subprocess.Popen(["./holdfast", "run", "--dir", "state", "--", "sh", "-c", program], stderr=open("run.log", "w"))
    need(within(60, lambda: os.path.exists("running")), "the run did not start")
    with Space("state/cluster.toml") as space:
        space.put([0], 1)
    shell(f"install '{HOLDFAST}' holdfast")
    need(holdfast("restart") == 0, "the nodes did not restart")
    if FAULT:
        holdfast("upgrade --finish")
    Path("end").touch()
    code = run.wait()
    say(Path("run.log").read_text())
    promise(code == 0, f"the run exited with {code}: {last_line(Path('run.log').read_text())}")
