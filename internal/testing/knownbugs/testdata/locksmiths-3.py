#!/usr/bin/env python3
"""A learner's folder is copied, it renews its credential as the CA is rotated, and the copy is put back. CONTROL=1 takes the copy after the renewal."""
from notarylib import *


def renew(c):
    credential = lambda: open(c.dir("l1") + "/credential.pem").read()
    old = credential()
    for step in "begin", "finish":
        must(c.run("credentials", "rotate-ca", step, "--dir", "bank", "--timeout", "50s"))
    if not until(lambda: credential() != old, 30):
        raise Setup("the learner does not renew")
    time.sleep(16)  # The old key is then retired.


def scenario():
    c = Notarised(learners=["l1"]).up()
    must(c.run("credentials", "delegate", "--dir", "bank", "--timeout", "30s"))
    for user in "alice", "bob", "carol":  # They would hold up the rotation.
        must(c.run("credentials", "revoke", user, "--dir", "bank", "--timeout", "30s"))
    if CONTROL:
        renew(c)
    c.stop("l1")
    c.copy("l1")
    c.on("l1")
    must(c.ready("l1", 30))
    if not CONTROL:
        renew(c)
    c.stop("l1")
    c.put_back("l1")
    c.on("l1")
    expect(c.ready("l1", 15).ok, "the restored learner does not rejoin")


main(scenario, seconds=150)
