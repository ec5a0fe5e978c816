"""As fiber-refuses-scheduler, but the fiber's stack is a local array of `main`."""
from cases.fibers import run_beside_fiber

KNOWN = ("fiber-within-stack", "outside any body was refused")


def main(turn):
    run_beside_fiber("auto")
