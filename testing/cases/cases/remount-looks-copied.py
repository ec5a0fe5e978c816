"""The folders of `up` and `run` are on an overlay whose layers lie on two file systems, as in a container with a read-only image. The container
is killed and started again. Nothing was copied or moved, so both must go on. In the control the overlay stays mounted."""
from lab import *

WORDS = [nth * STRIPE for nth in range(6)]
MOUNT = "mount -t overlay overlay -o lowerdir=image,upperdir=disk/upper,workdir=disk/work,xino=off root"


def main(turn: int) -> None:
    shell("mkdir -p image/etc disk root && mount -t tmpfs tmpfs disk && mkdir disk/upper disk/work")
    if attempt(MOUNT).returncode or shell("stat -c %W root").strip() == "0":
        raise Skipped("an overlay whose folders have a time of birth")
    shell(f"ls root/etc && '{HOLDFAST}' up --dir root/up --detach")
    with Space("root/up/program.toml") as space:
        space.put(WORDS, 1)
    run = subprocess.Popen([HOLDFAST, "run", "--dir", "root/run", "--", "sh", "-c", "touch began; exec sleep 60"])
    need(within(60, Path("began").exists), "the run did not begin")
    run.kill()
    shell("kill -9 $(cat root/up/up.pid)")
    need(within(60, lambda: HOLDFAST not in shell("ps -eww -o args")), "the nodes did not end")
    if FAULT:
        need(within(20, lambda: attempt("umount root").returncode == 0), "the overlay is busy")
        shell(MOUNT)
    ends = [attempt(f"'{HOLDFAST}' {line}") for line in ("up --dir root/up --detach", "run --dir root/run -- true")]
    for done in ends:
        say(done.returncode, done.stdout)
    promise(not any(done.returncode for done in ends), f"`up` and `run` exit with {[done.returncode for done in ends]} on their own folders")
    with Space("root/up/program.toml") as space:
        promise(space.get(WORDS) == [1] * 6, "a commit is lost")
