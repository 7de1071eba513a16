#!/usr/bin/env python3
"""The power fails just as `notary replace` has given b another notary. Nothing is lost. CONTROL=1 cuts it once the command has ended."""
from notarylib import *


def scenario():
    c = Notarised().up()
    replacing = background(c.run, "notary", "replace", "b", "--with", c.new_notary("b-notary-2"), "--timeout", "10s")
    if CONTROL:
        replacing.join()
    elif not until(lambda: "asked to use another notary" in c.log("b"), 10, 0.001):
        raise Setup("b was given no notary")
    c.power_off()
    replacing.join()
    c.on(*c.role)
    expect(c.saves(20), "the log waits for an operator: %s" % c.codes())


main(scenario, seconds=150)
