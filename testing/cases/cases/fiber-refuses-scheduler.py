"""A fiber yields inside a body, and `main`, which is in no body, runs a section. It must commit, although the program has no unwind
tables. Without the trigger it has them."""
from cases.fibers import run_beside_fiber


def main(turn):
    run_beside_fiber("static")
