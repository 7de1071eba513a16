#!/usr/bin/env python3
"""Voter c is replaced, and its credential then calls the notaries. CONTROL=1 revokes it."""
from notarylib import *


def scenario():
    c = Notarised().up()
    must(c.run("replace", "c", "--with", c.add("c2", "voter"), "--timeout", "50s"))
    c.stop("c")
    if CONTROL:
        must(c.run("credentials", "revoke", "c"))
    c.user = c.dir("c")
    serving = lambda: [name for name in ("a", *NOTARIES) if c.call(name, "/readyz")[0] == 200]
    expect(until(lambda: not serving(), 15, 1), "the retired voter is served by %s" % serving())


main(scenario, seconds=150)
