"""The main job as a C or C++ program."""

import subprocess
from pathlib import Path

from .processes import REPOSITORY

BENCH = REPOSITORY / "bench"
LIBRARY = "libholdfast.so"
SOURCES: dict[str, list[str]] = {
    "c": [f"{BENCH}/rewrite.c"],
    "c++": ["-DSECTIONS_IN_CPP", f"{BENCH}/rewrite.c", f"{BENCH}/rewrite.cpp", "-lstdc++", "-lm"],
}


def build_rewrite(language: str, library: Path, warmup_s: float, directory: Path) -> Path:
    """Returns the program."""
    program = directory / "rewrite"
    flags = ["-O2", "-flto", "-pthread", f"-I{REPOSITORY}/include", f"-DWARMUP_S={warmup_s}", f"-Wl,-rpath,{library.parent}"]
    subprocess.run(["gcc", *flags, *SOURCES[language], str(library), "-o", str(program)], check=True)
    return program
