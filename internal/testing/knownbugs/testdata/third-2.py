#!/usr/bin/env python3
"""The archive is moved by docs/archive.md while a learner with no setting is down. A new backup, which names the new place,
no longer restores it. CONTROL=1 leaves the archive where it is. CATCHUP=1 also starts the learner as it is."""
from shelveslib import *
def scenario():
    c = Cluster(learners=["l1"]); archive = new_archive()
    for n in "abc": settings(c, n, archive=archive, retain="1MiB")
    c.up(); prune_past(c, "abc", must(c.pay("--json")).json["index"]); time.sleep(2); c.stop("l1")
    if not CONTROL:
        shutil.copytree(archive, archive + "2")
        for n in "abc":
            c.stop(n); settings(c, n, archive=archive + "2"); c.start(n); must(c.ready(n, 20))
        time.sleep(6); shutil.rmtree(archive)
    prune_past(c, "abc", size(c, "a") + 5000)
    must(tally("backup", "today", "--config", c.dir("a")))
    done = tally("restore", "today", "--config", c.dir("l1"), "--overwrite", "--dry-run")
    expect(done.ok, "the archive is whole and the backup names it, yet: %s" % done)
    if os.environ.get("CATCHUP"):
        c.start("l1"); r = c.ready("l1", 40); say(r, told(c)); expect(r.ok, "l1 does not catch up")
    return "the backup restores the learner"
main(scenario, seconds=120)
