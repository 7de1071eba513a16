#!/usr/bin/env python3
"""Before `upgrade finish`, a successor's voters go back to their folders from before its first start. An operator resumes, from another copy of the admin's folder.
CONTROL=1 finishes the upgrade first."""
from banklib import *


def scenario():
    use(rules=4)
    c = Bank().up()
    c.upgrade() if CONTROL else c.roll()
    c.power_off("b", "c", "b-notary", "c-notary")
    c.stop("a", "a-notary")
    nodes = c.found_on_a()
    sh("cp", "-a", c.user, "second-admin")
    c.copy(*"ade")
    c.on(*nodes)
    must(c.resume_by_runbook())
    must(c.settle(40))
    must(c.spend_most(101))
    c.power_off(*"ade")
    c.put_back(*"ade")
    must(tally("successor", "join", "bank/genesis.json", "--config", c.dir("a"), "--override"))  # as the rebooted survivor asks
    c.on(*"ade")
    time.sleep(6)
    c.user = "second-admin"
    c.resume_by_runbook()
    c.expect_one_history()


main(scenario, seconds=150)
