#!/usr/bin/env python3
"""a is down during `rotate-ca begin`, and b and c are then lost. The successor refuses the admin. CONTROL=1 keeps a running through it."""
from notarylib import *


def scenario():
    c = Notarised().up()
    must(c.run("credentials", "delegate", "--dir", "bank", "--timeout", "30s"))
    time.sleep(2)
    if not CONTROL:
        c.stop("a", how=signal.SIGKILL)
    must(c.run("credentials", "rotate-ca", "begin", "--dir", "bank", "--timeout", "30s"))
    time.sleep(6)
    must(c.run("credentials", "holders"))
    must(c.run("credentials", "refresh"))
    time.sleep(4)
    c.power_off("b", "c", "b-notary", "c-notary")
    c.stop(*c.running())
    c.on(*c.found_on_a())
    time.sleep(3)
    resumed = c.resume_by_runbook()
    expect(resumed.ok, "the successor does not start: %s" % resumed)


main(scenario, seconds=150)
