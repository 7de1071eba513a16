#!/usr/bin/env python3
"""A voter cannot write beside its credential, and starts once on a bare mount point. Its volume then returns, while a peer is down. CONTROL=1 lets it write there."""
from notarylib import *


def scenario():
    c = Notarised()
    data = c.dir("c") + "/data"
    os.mkdir("volume")
    sh("mount", "-t", "tmpfs", "tmpfs", "volume")
    sh("cp", "-a", data + "/.", "volume")
    c.wipe("c")
    os.mkdir(data)
    if not CONTROL:
        sh("mount", "--bind", c.dir("c"), c.dir("c"))
        sh("mount", "--bind", data, data)
        sh("mount", "-o", "remount,bind,ro", c.dir("c"))
    sh("mount", "--bind", "volume", data)
    c.up().stop("c")
    sh("umount", data)
    c.on("c")
    c.settle(10)
    c.stop(*{"b", "c"} & set(c.running()))
    sh("mount", "--bind", "volume", data)
    c.on("c")
    expect(c.saves(15), "back on its true disk, it makes no quorum with a peer: %s" % c.codes())


main(scenario, seconds=150)
