"""The machine has a group `holdfast` and no such user: the operator made the group first, to put the cluster file in place with
`install -g holdfast`. The package "creates the user `holdfast`", without whom its unit cannot start. In the control there is no group."""
from lab import *


def main(turn):
    root = Path("root").resolve()
    (root / "etc").mkdir(parents=True)
    (root / "etc/passwd").touch()
    (root / "etc/group").write_text("holdfast:x:990:\n" if FAULT else "")
    env = {**os.environ, "DPKG_ROOT": str(root), "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    done = attempt(f"sh '{PROJECT}/packaging/debian/postinst' configure", env=env)
    say(done.stdout)
    has_user = re.search("^holdfast:", (root / "etc/passwd").read_text(), re.M)
    promise(has_user, f"the package's script exits with {done.returncode}, and there is no user holdfast")
