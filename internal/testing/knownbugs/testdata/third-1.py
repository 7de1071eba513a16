#!/usr/bin/env python3
"""tally restore deletes a learner's last copy of a receipted payment, on the word of a voter whose log is only as long.
The voters went back to copies and were resumed while the learner was down. CONTROL=1: their log has not yet grown past the learner's."""
from shelveslib import *
def scenario():
    c = Cluster(learners=["l1"]).up(); time.sleep(1)
    must(tally("backup", "monday", "--config", c.dir("l1")))
    c.send(signal.SIGSTOP, *"abc")
    for n in "abc": shutil.copytree(c.dir(n), "copy/" + n)
    c.send(signal.SIGCONT, *"abc")
    admin, c.user = c.user, shutil.copytree(c.user, "teller")  # payments come from another machine than the operator's
    must(c.load(500)); paid = must(c.pay("--json", "--memo", "the-only-copy")).json
    if not until(lambda: entry(c, "l1", paid["index"]).ok, 10): raise Setup("l1 lacks the payment")
    c.stop("l1"); c.stop(*"abc", how=signal.SIGKILL); reboot(*"abc")
    for n in "abc": shutil.rmtree(c.dir(n)); shutil.copytree("copy/" + n, c.dir(n)); c.start(n)
    c.user = admin; time.sleep(3); must(c.resume("--no-witnesses", "--timeout", "15s"))
    if not CONTROL: must(c.load(1000))
    if os.environ.get("START"):
        c.start("l1"); time.sleep(5); say(codes(c.alarms())); c.stop("l1")
    held = lambda: [f for f in files_in(c.folder + "/nodes") if b"the-only-copy" in open(f, "rb").read()]
    if not held(): raise Setup("the payment was nowhere")
    say("before:", held())
    done = tally("restore", "monday", "--config", c.dir("l1"), "--overwrite", "--timeout", "3s"); say(done)
    expect(held(), "payment %d has a receipt and was only on l1. The restore ended with exit %d, and no file holds it now" % (paid["index"], done.code))
    return "the payment is still there"
main(scenario, seconds=110)
