#!/usr/bin/env python3
"""The nodes prune, and then make a payment a second for six horizons. The archive is lost, and the pruned range is given up.
The voters seal the rest, and are lost just after that. Their successor never votes.
CONTROL=1 gives the same range up before the six horizons."""
from shelveslib import *
G = "--genesis", "bank/genesis.json"
def scenario():
    c = Cluster(learners=["l1"], flags=["--horizon", "5s"]); archive = new_archive()
    for n in c.role: settings(c, n, archive=archive, retain="2MiB")
    c.up(); prune_past(c, c.role, 20000); time.sleep(3); start = first(c, "a")
    def give_up():
        shutil.rmtree(archive); os.mkdir(archive); must(tally("archive", "init", archive, *G))
        must(tally("archive", "give-up", archive, "--from", 0, "--to", start, *G))
        if not until(lambda: [f for f in files_in(archive) if "/seals/" in f], 40): raise Setup("nothing was sealed")
    if CONTROL: give_up()
    for _ in range(30): must(c.pay(seconds=10)); time.sleep(1)
    if not CONTROL: give_up()
    must(c.pay(seconds=10)); must(c.settle())
    c.stop(*"abc", how=signal.SIGKILL); c.stop("l1")
    for n in "abc": shutil.rmtree(c.dir(n) + "/data"); del c.role[n]
    for i, n in enumerate("def"): c.role[n], c.address[n] = "voter", "127.0.6.%d:7400" % (30 + i)
    must(tally("successor", "fence", "l1.json", "--config", c.dir("l1")))
    must(tally("successor", "found", "bank", "l1.json", *("--voter=%s=%s" % (n, c.address[n]) for n in "def")))
    must(tally("successor", "join", "bank/genesis.json", "--config", c.dir("l1")))
    for n in "def": settings(c, n, archive=archive, retain="2MiB")
    for n in c.role: c.start(n)
    c.resume("--timeout", "35s"); paid = c.pay(seconds=10)
    expect(paid.ok, "the successor saves nothing: %s; alarms %s" % (paid, sorted({a["code"] for a in c.alarms()})))
    return "the successor votes"
main(scenario, seconds=160)
