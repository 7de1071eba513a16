#!/usr/bin/env python3
"""Two voters are paused under load. The third gives a stale balance, until a statement is read there. CONTROL=1 reads none."""
from notarylib import *


def scenario():
    c = Notarised().up()
    spawn([PROGRAM, "bench", "--rate", "500", "--size", "100", "--duration", "140s", "--connection", c.user], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for lone in "abc" * 6:
        others = [n for n in "abc" if n != lone]
        read = lambda *args: c.run(*args, "--stale", "--node", c.address[lone], "--timeout", "2s")
        time.sleep(1)
        c.send(signal.SIGSTOP, *others)
        time.sleep(0.4)
        if read("balance", 2).ok:
            if not CONTROL:
                read("statement", 2)
            again = read("balance", 2)
            if not expect(again.ok, again):
                return
        c.send(signal.SIGCONT, *others)


main(scenario, seconds=150)
