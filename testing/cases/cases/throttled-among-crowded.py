"""`throttled-leader-keeps-homes`, on cores that other cases crowd."""
import runpy
from lab import *

KNOWN = ("throttled-among-crowded", "still leads after 30 s")
RACE = True

main = runpy.run_path(str(CASES / "throttled-leader-keeps-homes.py"))["main"]
