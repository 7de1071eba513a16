#!/usr/bin/env python3
"""All three voters move, and a learner is then wiped. CONTROL=1 leaves the third voter where it is."""
from notarylib import *


def scenario():
    c = Notarised(learners=["l1"]).up()
    for n, name in enumerate("ab" if CONTROL else "abc", 1):
        c.stop(name)
        c.address[name] = "127.0.5.%d:7400" % n
        settings(c, name, address=c.address[name])
        c.on(name)
        must(c.run("move", "%s=%s" % (name, c.address[name]), "--timeout", "30s"))
        must(c.settle(30))
        must(c.ready("l1", 30))
    c.stop("l1")
    c.wipe("l1")
    c.on("l1")
    expect(c.ready("l1", 20).ok, "the learner finds no voter")


main(scenario, seconds=150)
