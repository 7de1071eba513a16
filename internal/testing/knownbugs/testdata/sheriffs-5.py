#!/usr/bin/env python3
"""Two voters start once with the wrong volume mounted, which holds an old copy of their data. It is unmounted again. CONTROL=1 leaves that volume empty."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.stop(*"abc")
    c.copy(*"bc")
    c.on(*"abc")
    must(c.pay(seconds=20))
    must(c.settle())
    c.stop(*"bc")
    for name in "bc":
        sh("mount", "-t", "tmpfs", "tmpfs", c.dir(name) + "/data")
        if not CONTROL:
            sh("cp", "-a", name + "-image/data/.", c.dir(name) + "/data")
        c.on(name)
    time.sleep(4)
    c.stop(*"bc")
    for name in "bc":
        sh("umount", c.dir(name) + "/data")
        c.on(name)
    expect(c.saves(15) and {"b", "c"} <= set(c.running()), "b says: " + c.log("b").splitlines()[-1])


main(scenario, seconds=150)
