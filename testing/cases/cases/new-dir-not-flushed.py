"""`holdfast run` (turn 0) or `holdfast up` (turn 1) makes its --dir, a program commits, and the command ends cleanly. Then the power fails, on a
disk that keeps just what disk-format.md assumes: a new name lasts only if its directory was flushed. The next start must have the commit."""
from lab import *

TRIES = 2


def lose_power():
    unflushed = set()
    for what, path in (line.split(" ", 1) for line in Path("dirs.log").read_text().splitlines()):
        unflushed = unflushed | {path} if what == "made" else {it for it in unflushed if os.path.dirname(it) != path}
    for path in sorted(unflushed):
        say("its name was never flushed:", path)
        shutil.rmtree(path, ignore_errors=True)


def main(turn):
    holdfast = f"env {preload('new-dir-not-flushed.c')} DIRS_LOG={Path('dirs.log').resolve()} XDG_STATE_HOME={Path('state').resolve()} '{HOLDFAST}'"
    program = f"{sys.executable} -B {CASES.parent / 'lab.py'} program"

    def session(*call):
        Path("call").write_text(json.dumps(call))
        if turn == 0:
            say(shell(f"{holdfast} run --dir space -- sh -c '{program} $HOLDFAST_CLUSTER <call >answer'"))
        else:
            up = subprocess.Popen(f"exec {holdfast} up --dir space", shell=True, stdout=subprocess.PIPE)
            need(up.stdout.readline().startswith(b"HEALTHY"), "`up` did not start")
            shell(f"{program} space/cluster.toml <call >answer && '{HOLDFAST}' down --dir space")
            up.communicate()
        return json.loads(Path("answer").read_text())

    need(session("put", [0], 7)[0] == "HF_OK", "the write failed")
    if FAULT:
        lose_power()
    answer = session("get", [0])
    promise(answer == ["HF_OK", [7]], f"7 was committed and saved, and after a power loss the next start reads {answer}")
