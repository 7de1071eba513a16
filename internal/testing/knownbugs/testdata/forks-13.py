#!/usr/bin/env python3
"""b's notary is gone, and c is then rebooted. All three voters run, and a new notary is ready. CONTROL=1 only restarts c."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.power_off("b-notary")
    must(c.pay(seconds=20))
    c.stop("c") if CONTROL else c.power_off("c")
    c.on("c")
    replaced = c.run("notary", "replace", "b", "--with", c.new_notary("b-notary-2"), "--timeout", "20s")
    expect(c.saves(15), "the log has stopped, and `notary replace` gives %s" % replaced)


main(scenario, seconds=150)
