"""The guides' line, `make install PREFIX=~/.local`, is run by `sh`, as in a Dockerfile or a script. Like zsh, that shell leaves
the `~` to make. The files must go to the home folder, or the command must fail. In the control, bash runs the same line."""
from lab import *


def main(turn):
    shutil.copytree(PROJECT, "project", symlinks=True, ignore=shutil.ignore_patterns("target", ".git"))
    os.makedirs("project/target/release")
    for name in "holdfast", "libholdfast.so":
        shutil.copy(BUILT / name, "project/target/release")
    home = Path("home").resolve()
    home.mkdir()
    # No passes are built, and gdb's script stays in the prefix.
    line = "make --assume-old=build install PREFIX=~/.local GXX=false CLANGXX=false GDB_AUTO_LOAD=/nonexistent"
    done = attempt(line, executable=shutil.which("dash" if FAULT else "bash"), cwd="project", env={**os.environ, "HOME": str(home)})
    say(done.stdout)
    found = [str(path) for path in Path().rglob("bin/holdfast")]
    promise(found == ["home/.local/bin/holdfast"] or FAULT and done.returncode and not found,
            f"`make install PREFIX=~/.local` exits with {done.returncode}, and has installed {found}")
