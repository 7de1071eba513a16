#!/usr/bin/env python3
"""c's notary is reset just as `notary replace` has given b another. No voter has lost anything. CONTROL=1 resets it once the command has ended."""
from notarylib import *


def scenario():
    c = Notarised().up()
    for attempt in range(3):
        replacing = background(c.run, "notary", "replace", "b", "--with", c.new_notary("b-notary-%d" % attempt), "--timeout", "20s")
        if CONTROL:
            replacing.join()
        elif not until(lambda: c.log("b").count("asked to use another notary") > attempt, 20, 0.001):
            raise Setup("b was given no notary")
        c.reset("c-notary")
        replacing.join()
        if not expect(c.saves(15), "the log has stopped: %s" % c.codes()):
            return
        must(c.settle(30))


main(scenario, seconds=150)
