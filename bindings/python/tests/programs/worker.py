"""Moves jobs from a queue into a map, and prints each once that has committed."""

import sys

import holdfast


def do_one_job(section):
    shop = section.root("shop")
    entry = shop.jobs.pop()
    if entry is None:
        return None
    number = entry[1].value
    shop.done[number] = shop.done.get(number, 0) + 1
    # The two ends lie on different pages.
    shop.balances[0] -= number
    shop.balances[-1] += number
    section.free(entry[1])
    return number


space = holdfast.attach(sys.argv[1])
space.timeout = 120
while number := space.run(do_one_job):
    print(number, flush=True)
    # The test hands out turns, so that work is left at each of its kills.
    sys.stdin.readline()
