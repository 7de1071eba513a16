#!/usr/bin/env python3
"""Each notary's folder is copied to a new host while it runs, and three `notary replace` run at once. CONTROL=1 starts the new notaries empty."""
from notarylib import *


def scenario():
    c = Notarised().up()
    for old in NOTARIES:
        new = old + "-2"
        if CONTROL:
            c.new_notary(new)
            continue
        c.send(signal.SIGSTOP, old)
        sh("cp", "-a", c.dir(old), c.dir(new))
        c.send(signal.SIGCONT, old)
        settings(c, new, address=c.place(new, "notary"))
        c.on(new)
        must(c.ready(new, 20))
    must(c.pay(seconds=20))
    for thread in [background(c.run, "notary", "replace", v, "--with", c.address[v + "-notary-2"], "--timeout", "20s") for v in "abc"]:
        thread.join()
    expect(c.saves(15), "the log has stopped: %s" % c.codes())


main(scenario, seconds=150)
