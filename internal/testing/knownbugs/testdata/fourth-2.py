#!/usr/bin/env python3
"""The voters prune, and the learners keep all. Some learners are stopped (HOW=stop), or paused (HOW=pause), until the voters have pruned
their next entry. A healthy learner holds it, so none should take a snapshot.
CONTROL=1 pauses the voters meanwhile, so that only the healthy learner answers."""
import os, sys
sys.dont_write_bytecode = True
from brancheslib import *

AWAY, HOW = ["f%d" % i for i in range(int(os.environ.get("N", 3)))], os.environ.get("HOW", "pause")


def scenario():
    c = Cluster(learners=["keeper", *AWAY])
    os.mkdir("archive")
    for name in "abc":
        c.start(name, "--archive", os.path.abspath("archive"), "--retain", "8MiB")
    apart = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs tmpfs archive && exec "$@"', "sh"]  # Only the voters have the archive mounted.
    for name in AWAY:
        c.start(name, under=apart)
    c.up()
    must(c.run("bench", "--rate", 1000, "--duration", "3s"))
    time.sleep(3)
    held = max(size(c, name) for name in AWAY)
    c.send(signal.SIGSTOP, *AWAY) if HOW == "pause" else c.stop(*AWAY)
    time.sleep(8)
    if not until(lambda: c.run("bench", "--rate", 2000, "--duration", "2s").ok and all(metric(c, n, "tally_first_index") > held + 1000 for n in "abc"), 55):
        raise Setup("the voters did not prune")
    want = size(c, "a")
    if os.environ.get("CONTROL"):
        c.send(signal.SIGSTOP, *"abc")
    for name in AWAY:
        c.send(signal.SIGCONT, name) if HOW == "pause" else c.start(name, under=apart)
    if os.environ.get("PEEK"):
        for _ in range(7):
            time.sleep(0.25)
            print(time.time() % 60, [" ".join(l.split()[3:5]) for l in sh("ss", "-tnp").splitlines() if "pid=%d," % c.nodes["f0"].pid in l], size(c, "f0"), flush=True)
    if not until(lambda: all(size(c, name) >= want for name in AWAY), 40):
        raise Setup("the learners did not catch up")
    firsts = {name: int(metric(c, name, "tally_first_index")) for name in ["keeper", *AWAY]}
    if firsts["keeper"]:
        raise Setup("the healthy learner fell behind too")
    lost = {name: c.call(name, "LogService/GetEntry", {"index": 100})[1].get("code") for name in AWAY if firsts[name]}
    for name in list(lost)[:1]:
        print("".join(l[:260] + "\n" for l in c.log(name).splitlines()[-12:]))
    expect(not lost, "learners took snapshots, though a healthy learner held every entry; their logs start at %s, and entry 100 gives %s" % (firsts, lost))
    return "all caught up from the log"


main(scenario, seconds=118)
