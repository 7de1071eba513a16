#!/usr/bin/env python3
"""Before `upgrade finish`, two notaries are replaced by `resume --notary`. All voters go back to disks from that outage, the old notaries return, and an operator
resumes from another copy of the admin's folder.
CONTROL=1 finishes the upgrade first."""
from banklib import *


def scenario():
    use(rules=4)
    c = Bank().up()
    c.upgrade() if CONTROL else c.roll()
    c.power_off("b-notary", "c-notary")
    c.stop(*"abc")
    c.copy(*"abc")
    sh("cp", "-a", c.user, "second-admin")
    c.on(*"abc")
    must(c.resume_by_runbook("--no-witnesses", *("--notary=%s=%s" % (v, c.new_notary(v + "-notary-2")) for v in "bc")))
    must(c.settle(40))
    must(c.spend_most(101))
    c.power_off(*"abc")
    c.put_back(*"abc")
    c.on(*"abc", "b-notary", "c-notary")
    time.sleep(6)
    c.user = "second-admin"
    c.resume_by_runbook()
    c.expect_one_history()


main(scenario, seconds=150)
