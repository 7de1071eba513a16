#!/usr/bin/env python3
"""A voter is wiped, so that its log starts inside a pack. That pack is then lost and given up. CONTROL=1 loses the pack before it."""
import glob
from notarylib import *


def scenario():
    c = Notarised(flags=["--horizon", "5s"])
    archive = new_archive()
    for name in "abc":
        settings(c, name, archive=archive, retain="4MiB")
    prune_past(c.up(), "abc", 8000)
    c.stop("a")
    c.wipe("a")
    settings(c, "a", retain="1GiB")
    c.on("a")
    must(c.settle(30))
    start = first(c, "a")
    pack = start // 4096 * 4096
    if pack == start:
        raise Setup("its log starts with a pack")
    prune_past(c, "bc", pack)
    pack -= 4096 * CONTROL
    for path in glob.glob("archive/*/packs/*/%020d.*" % pack):
        os.remove(path)
    must(c.run("archive", "give-up", archive, "--from", pack, "--to", pack + 4096))
    c.stop("a")
    settings(c, "a", retain="1MiB")
    c.on("a")
    must(c.ready("a", 30))
    for _ in range(2):
        prune_past(c, "bc", size(c, "b"))
    expect(first(c, "a") > start, "the others have pruned twice, and a not at all")


main(scenario, seconds=150)
