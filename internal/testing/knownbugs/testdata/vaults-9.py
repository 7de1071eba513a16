#!/usr/bin/env python3
"""Two voters and the archive are lost together. A pruned voter and a pruned learner survive, with the whole state. CONTROL=1 keeps the archive."""
from shelveslib import *
def scenario():
    c = Cluster(learners=["l1"]); archive = new_archive(); G = "--genesis", "bank/genesis.json"
    for n in c.role: settings(c, n, archive=archive, retain="2MiB")
    c.up(); prune_past(c, c.role, 20000); must(c.pay()); time.sleep(3); start = first(c, "a")
    c.stop("b", "c", how=9); c.stop("a", "l1")
    if not CONTROL: shutil.rmtree(archive); os.mkdir(archive)
    def found(*flags):
        for n in "a", "l1": must(tally("successor", "fence", n + ".json", "--config", c.dir(n)))
        r = tally("successor", "found", "bank", "a.json", "l1.json", "--voter=d=127.0.6.8:7400", "--voter=e=127.0.6.9:7400", "--dry-run", *flags)
        say(flags, str(r)[:110], "...", str(r)[-130:]); return r.ok
    ok = found() or found("--without-archive") or found("--without-archive", "--give-up", "0-%d" % (start - 1))
    if not ok:
        must(tally("archive", "init", archive, *G)); must(tally("archive", "give-up", archive, "--from", 0, "--to", start, *G)); ok = found()
    if not expect(ok, "found refuses with --without-archive, with --give-up, and after archive init and archive give-up"):
        c.start("a"); time.sleep(12); c.stop("a"); say("after the fenced voter has run for a while, it is founded:", found())
    return "the successor can be founded"
main(scenario, seconds=120)
