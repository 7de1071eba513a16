#!/usr/bin/env python3
"""Region c is lost. Then b's notary loses its data, and b is rebooted. The disks of a and b are whole. CONTROL=1 does not reboot b."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.power_off("c", "c-notary")
    down = ["b-notary"] if CONTROL else ["b-notary", "b"]
    c.power_off(*down)
    c.wipe("b-notary")
    must(tally("notary", "reset", "--config", c.dir("b-notary")))
    c.on(*down)
    expect(c.saves(10) or c.resume_by_runbook("--without", "c").ok, "the log has stopped, and `resume --without c` refuses")


main(scenario, seconds=150)
