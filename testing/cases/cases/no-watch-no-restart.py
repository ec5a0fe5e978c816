"""The user may have no inotify instance, and copy 0 is killed once. Its successor goes on, and reads the same."""
import pty
from lab import *


def main(turn: int) -> None:
    limit = f'echo {0 if FAULT else 128} >/proc/sys/user/max_inotify_instances && exec setsid --ctty --wait "$@"'
    for nth, (reading, typed) in enumerate([(":", b""), ("read a", b"1\n"), ("read a", b"1\n2\n")]):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, typed)
        run = [HOLDFAST, "run", "--dir", f"state{nth}", "--", "sh", "-c", f"{reading}; echo $a >>firsts{nth}; mkdir killed{nth} && kill -9 $$; true"]
        code = subprocess.call(["unshare", "--user", "--map-root-user", "sh", "-c", limit, "sh", *run], stdin=terminal, timeout=90)
        need(Path(f"killed{nth}").exists(), "the copy did not run")
        firsts = Path(f"firsts{nth}").read_text().split()
        promise(code == 0 and firsts == ["1", "1"] * bool(typed), f"with `{reading}`, the run exited with {code}, after the lines {firsts}")
