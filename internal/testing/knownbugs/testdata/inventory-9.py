#!/usr/bin/env python3
"""A restore is rehearsed: copies of all three stopped voters run on other hosts, where they reach their notaries and each other. Then the true disks start.
CONTROL=1 runs at most two copies at a time."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.stop(*"abc")
    c.copy(*"abc")
    for together in ("ab", "c") if CONTROL else ("abc",):
        for name in together:
            c.away[name] = name + "-image"
            c.start(name, "--mark-dir", tempfile.mkdtemp(dir="/dev/shm"))
        time.sleep(5)
        c.stop(*together)
    c.away.clear()
    c.on(*"abc")
    expect(c.saves(20), "the true disks hold every entry, and the log has stopped: %s" % c.codes())


main(scenario, seconds=150)
