#!/usr/bin/env python3
"""A payment with a reference ends as unknown. Under a new id it is refused, and the first try is booked after that. CONTROL=1 keeps the first try's id."""
from banklib import *


def scenario():
    c = Bank().up()
    for payer, holder in enumerate("abc", 10):  # one of them takes the first try
        others = [n for n in "abc" if n != holder]
        must(c.run("open", payer))
        pay, first = ["transfer", payer, 2, 100, "--reference", "INV-" + holder], must(tally("id")).out.strip()
        c.send(signal.SIGSTOP, *others)
        c.run(*pay, "--id", first, "--timeout", "400ms")
        c.send(signal.SIGSTOP, holder)
        c.stop(*others, how=signal.SIGKILL)
        c.on(*others)
        again = c.run(*pay, "--timeout", "20s", *(["--id", first] if CONTROL else []))
        must(c.run("transfer", 1, payer, 100, "--timeout", "20s"))
        c.send(signal.SIGCONT, holder)
        must(c.settle())
        if not expect(again.code != 4 or not until(lambda: c.balance(payer) == 0, 2), "the payment was refused, and then booked"):
            return


main(scenario, seconds=150)
