"""A struct keeps small numbers in `char`: two bit-fields, two enums and two temperatures. The two of each pair differ.
However `holdfast show --json` chooses to print them, it must not print the same for both."""
from lab import *


def main(turn):
    cluster = Cluster(3, homes=3).found()
    shell(f"{build_cpp('show-wrong-chars.cpp', '-std=c++20 ' + ('-O1' if FAULT else '-DSMALL=int8_t'))} {cluster.file}")
    flags, *others = (json.loads(shell(f"'{HOLDFAST}' show truck.{nth} --json --cluster {cluster.file}")) for nth in range(1, 6))
    pairs = {"bit-fields 3 and 5": list(flags.values()), "enums -2 and -1": others[:2], "chars -18 and -3": others[2:]}
    same = [f"the {name} are both shown as {ascii(one)}" for name, (one, other) in pairs.items() if one == other]
    promise(not same, "; ".join(same))
