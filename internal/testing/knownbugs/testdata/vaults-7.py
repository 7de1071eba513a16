#!/usr/bin/env python3
"""The archive is lost, and all voters say so. All three still hold a payment, and lose their disks in turn, each once the last is back.
CONTROL=1 leaves the archive alone."""
from shelveslib import *
def has(folder): return subprocess.run(["grep", "-rqsa", "the-only-copy", folder]).returncode == 0
def scenario():
    c = Cluster(); archive = new_archive()
    for n in "abc": settings(c, n, archive=archive, retain="20MiB")
    c.up(); bench(c, 2, size=1000); prune_past(c, "abc", 0)
    paid = must(c.pay("--json", "--memo", "the-only-copy")).json; bench(c, 2, size=800); time.sleep(5)
    held = lambda: "".join(n for n in "abc" if has(c.dir(n)))
    if not until(lambda: bench(c, 1, rate=1000).ok and held() == "abc", 10): raise Setup("held by %s" % held())
    if not CONTROL:
        shutil.rmtree(archive); os.mkdir(archive)
        if not until(lambda: [a["code"] for a in c.alarms()].count("archive_unknown") == 3, 20): raise Setup("no alarm")
    for n in "abc":
        c.stop(n, how=9); shutil.rmtree(c.dir(n) + "/data"); c.start(n)
        if not (c.ready(n, 20).ok and c.settle().ok): return "the voter does not count as back"
    must(tally("archive", "init", archive, "--genesis", "bank/genesis.json")); time.sleep(3)
    expect(held() or has(archive), "payment %d is now in no file of a voter or the archive" % paid["index"])
    return "the payment is kept"
main(scenario, seconds=120)
