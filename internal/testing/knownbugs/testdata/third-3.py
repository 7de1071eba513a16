#!/usr/bin/env python3
"""The archive is lost while a full learner is down, and the voters have pruned past its end. The learner has the last copy of whole packs.
It saves them, but never serves them, before or after the give-up that the alarm names, and never catches up.
CONTROL=1 keeps the learner up, with the same loss and give-up."""
from shelveslib import *
import re
def scenario():
    c = Cluster(learners=["l1"]); archive = new_archive()
    for n in c.role: settings(c, n, archive=archive, retain="256MiB" if n == "l1" else "1MiB")
    c.up(); index = must(c.pay("--json")).json["index"]
    prune_past(c, "abc", index); time.sleep(2); end = size(c, "l1")
    if not CONTROL: c.stop("l1")
    prune_past(c, "abc", end + 4096); time.sleep(2)
    os.rename(archive, "lost"); os.mkdir(archive); shutil.rmtree("lost")
    must(tally("archive", "init", archive, "--genesis", "bank/genesis.json"))
    named = until(lambda: re.search(r"--from (\d+) --to (\d+)", json.dumps(c.alarms())), 20)
    if not named: raise Setup("no alarm")
    if not CONTROL: c.start("l1")
    time.sleep(10)
    say(must(c.run("archive", "give-up", archive, "--from", named[1], "--to", named[2])))
    served = lambda: any(c.run("entry", index, "--stale", "--node", c.address[n], "--timeout", "1s").ok for n in c.role)
    until(lambda: bench(c, 2, 500) and served() and c.ready("l1", 1).ok, 65)
    say("saved again:", any(f.endswith("%020d.head" % 0) for f in files_in(archive)))
    for a in c.alarms(): say(a["node"], a["code"], "->", a.get("action"))
    expect(served(), "l1 holds the first %d entries, and no node serves payment %d" % (end, index))
    r = c.ready("l1", 1); expect(r.ok, r)
    return "the payment is served, and l1 is ready"
main(scenario, seconds=140)
