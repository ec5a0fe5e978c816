"""D32, D133: an `add` can be taken back, and the folder of `holdfast up` starts again after `down`.

The trigger: the added node's host is mistyped, so it never runs. In the control the host is right, and the node never runs either."""
from lab import *

LIMIT_S, SHARE = 120, 0.1


def main(turn):
    def holdfast(line):
        done = attempt(f"timeout 40 '{HOLDFAST}' {line}")
        say(line, done.returncode, done.stdout)
        return done

    need(holdfast("up --dir u --detach").returncode == 0, "up failed")
    host = "127.0.0.l" if FAULT else "127.0.0.1"
    need(holdfast(f"add --nodes {host}:7000 --no-wait --cluster u/cluster.toml").returncode == 0, "add failed")
    removed = holdfast("remove --id 3 --cluster u/cluster.toml")
    need(holdfast("down --dir u").returncode == 0, "down failed")
    again = holdfast("up --dir u --detach")
    failures = [last_line(it.stdout) for it in (removed, again) if it.returncode]
    promise(not failures, " / ".join(it[:140] for it in failures))
