"""The package's files lie below /usr, and /bin and /lib are links into that, as on Debian. With /bin before /usr/bin in PATH, CMake
finds the package as /lib/cmake/Holdfast. A project must build with it all the same. In the control /usr/bin comes first."""
from lab import *

PROJECT_FILE = """cmake_minimum_required(VERSION 3.16)
project(solver C)
find_package(Holdfast REQUIRED)
add_executable(solver solver.c)
target_link_libraries(solver Holdfast::holdfast)
"""


def main(turn):
    root = Path("root").resolve()
    shell(f"make -C '{PROJECT}/bindings/cpp' install-library BUILT='{BUILT}' PREFIX=/usr DESTDIR='{root}'")
    for name in "bin", "lib":
        (root / name).symlink_to(f"usr/{name}")
    Path("CMakeLists.txt").write_text(PROJECT_FILE)
    Path("solver.c").write_text("#include <holdfast.h>\nint main(void) { return !hf_status_name(HF_OK); }\n")
    need(shutil.which("cmake"), "this case needs cmake")
    first = root / ("bin" if FAULT else "usr/bin")
    done = attempt("cmake -S . -B build && cmake --build build && build/solver", env={**os.environ, "PATH": f"{first}:{os.environ['PATH']}"})
    say(done.stdout)
    promise(done.returncode == 0, f"the project does not build: {done.stdout.partition('CMake Error')[2]}")
