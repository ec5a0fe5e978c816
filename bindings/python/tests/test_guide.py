"""The guide's programs and the benchmark run as they are written."""

import re
import sys
from pathlib import Path

PACKAGE = Path(__file__).parent.parent
GUIDE = (PACKAGE / "../../docs/guides/python.md").read_text()


def test_the_guides_programs_have_sound_types_and_print_what_it_says(cluster):
    programs = dict(re.findall(r"```python\n# (\w+\.py)\n(.*?)```", GUIDE, re.DOTALL))
    for file, code in programs.items():
        (cluster.folder / file).write_text(code)
    cluster.run("mypy", "--strict", *programs)
    runs = re.findall(r"^\$ python (\w+\.py)\n([^$`]*)", GUIDE, re.MULTILINE)
    assert {file for file, _ in runs} == programs.keys()
    for file, output in runs:
        assert cluster.run(sys.executable, file) == output


def test_the_benchmark_verifies_its_reads_and_leaves_no_root(cluster, space):
    said = cluster.run(sys.executable, PACKAGE / "bench/numpy_reads.py", cluster.file, "--mib=5", "--repeats=1")
    assert said.splitlines()[1].startswith("5,")
    assert not [name for name in space.run_read_only(lambda section: section.roots()) if name.startswith("bench/")]
