#!/usr/bin/env python3
"""After `credentials delegate`, all three voters move. c's notary then loses its data and its note of the voters, and is reset.
CONTROL=1 gives it a sitting voter as a peer."""
from notarylib import *


def scenario():
    c = Notarised().up()
    must(c.run("credentials", "delegate", "--dir", "bank", "--timeout", "30s"))
    for n, name in enumerate("abc", 1):
        c.stop(name)
        c.address[name] = "127.0.5.%d:7400" % n
        settings(c, name, address=c.address[name])
        c.on(name)
        must(c.run("move", "%s=%s" % (name, c.address[name]), "--timeout", "30s"))
        time.sleep(8)  # It renews its certificate, for the new host.
        must(c.settle(30))
    c.stop("c-notary")
    os.remove(c.dir("c-notary") + "/trust.voters")
    if CONTROL:
        settings(c, "c-notary", peers=[c.address["a"]])
    c.reset("c-notary")
    time.sleep(4)
    expect(c.settle(25).ok or "does not list its key" not in c.log("c-notary"), "the notary refuses its own voter")


main(scenario, seconds=150)
