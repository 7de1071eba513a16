#!/usr/bin/env python3
"""The voters are paused under load. A learner gives a balance, and from then on refuses even its first entry. CONTROL=1 reads no balance."""
from notarylib import *


def scenario():
    c = Notarised(learners=["branch"]).up()
    spawn([PROGRAM, "bench", "--rate", "2000", "--size", "100", "--duration", "140s", "--connection", c.user], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    read = lambda *args: c.run(*args, "--stale", "--node", c.address["branch"], "--timeout", "3s")
    for _ in range(40):  # until its state is ahead of its certificate
        time.sleep(0.4)
        c.send(signal.SIGSTOP, *"abc")
        time.sleep(0.1)
        must(read("entry", 0, "--unproved"))
        if not CONTROL:
            must(read("balance", 2))
        entry = read("entry", 0, "--unproved")
        if not expect(entry.ok, entry):
            return
        c.send(signal.SIGCONT, *"abc")


main(scenario, seconds=150)
