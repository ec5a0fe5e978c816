"""Half of twelve programs set a global C++ locale with a facet of their own, which leaves the C locale alone. A shared procedure that
names no variable formats a number. Each must get what it would compute itself. Without the trigger all set that locale."""
from lab import *

SHARE = 0.4


def main(turn):
    cluster = Cluster(3, homes=1).found()
    program = build_cpp("call-takes-cpp-locale.cpp")
    copies = [subprocess.Popen([program, cluster.file, str(nth % 2 if FAULT else 1)], stdout=subprocess.PIPE, text=True) for nth in range(12)]
    wrong = [it.stdout.read() for it in copies if it.wait() == 1]
    promise(not wrong, f"calls ran in another program's locale: {wrong}")
    need(all(it.returncode == 0 for it in copies), "a call failed")
