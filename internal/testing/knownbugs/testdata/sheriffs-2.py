#!/usr/bin/env python3
"""After a power cut one notary's disk is empty, and it is reset. The other two, and all three voters' disks, are sound. CONTROL=1 harms no disk."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.power_off()
    if not CONTROL:
        c.wipe("c-notary")
        must(tally("notary", "reset", "--config", c.dir("c-notary")))
    c.on(*c.role)
    expect(c.saves(20), "the log waits for an operator: %s" % c.codes())


main(scenario, seconds=150)
