"""A space never shrinks, and a run with no --space has the size of the last run.

The trigger: the space was grown during the last run, it holds under 64 MiB, and this run starts from the backup, as a copy of the folder or a job on
other machines does. In the control this run goes on in the folder itself."""
from lab import *

SIZE = """import ctypes, os, sys
lib, space = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
assert lib.hf_attach(os.environb[b'HOLDFAST_CLUSTER'], ctypes.byref(space)) == 0
lib.hf_space_bytes.restype = ctypes.c_uint64
section, address = ctypes.c_void_p(), ctypes.c_uint64()
lib.hf_begin(space, 0, ctypes.byref(section))
print('size', lib.hf_space_bytes(space) >> 30, 'status', lib.hf_alloc(section, ctypes.c_size_t(20 << 30), ctypes.c_uint64(0), ctypes.byref(address)))
lib.hf_end(section)
lib.hf_detach(space)
"""


def look(folder):
    """The size in GiB, and the status of an allocation of 20 GiB that is then dropped."""
    said = shell(f"'{HOLDFAST}' run --dir {folder} -- '{sys.executable}' size.py '{BUILT}/libholdfast.so'", stdin=subprocess.DEVNULL)
    say(said)
    return tuple(map(int, re.search(r"size (\d+) status (\d+)", said).groups()))


def main(turn):
    Path("size.py").write_text(SIZE)
    shell(f"'{HOLDFAST}' run --dir job -- '{HOLDFAST}' grow --space 64GiB --cluster job/cluster.toml", stdin=subprocess.DEVNULL)
    need(look("job") == (64, 0), "the space did not grow")
    shell("cp -r job copy")
    size, status = look("copy" if FAULT else "job")
    promise((size, status) == (64, 0), f"the space of 64 GiB has {size} GiB in the next run, and a block of 20 GiB gets status {status}")
