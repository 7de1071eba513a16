#!/usr/bin/env python3
"""Region c is lost just as `notary replace` has given b another notary. The disks of a and b are whole. CONTROL=1 loses c once the command has ended."""
from notarylib import *


def scenario():
    c = Notarised().up()
    replacing = background(c.run, "notary", "replace", "b", "--with", c.new_notary("b-notary-2"), "--timeout", "10s")
    if CONTROL:
        replacing.join()
    elif not until(lambda: "asked to use another notary" in c.log("b"), 10, 0.001):
        raise Setup("b was given no notary")
    c.power_off("c", "c-notary")
    replacing.join()
    expect(c.saves(10) or c.resume_by_runbook("--without", "c").ok, "the log has stopped, and `resume --without c` refuses")


main(scenario, seconds=150)
