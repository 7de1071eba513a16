#!/usr/bin/env python3
"""`--repeats` names a batch that took three runs before an upgrade, and whose list of lines the ledger has forgotten. CONTROL=1 keeps the default bounds."""
from banklib import *


def scenario():
    use(rules=4)
    c = Bank().up()
    if not CONTROL:
        must(c.run("bounds", "closed_lines=128"))
    rows = ["from,to,amount", "100,101,3000"]
    must(c.alice("bulk", csv("pay.csv", *rows), "--batch", "january"))
    must(c.alice("bulk", csv("pay.csv", *rows, "100,102,1100"), "--batch", "january"))
    must(c.alice("bulk", csv("pay.csv", *rows, "100,102,1100", "100,102,1200"), "--batch", "january"))
    for to in 103, 104:
        must(c.alice("bulk", csv("other.csv", rows[0], *["100,%d,%d" % (to, n) for n in range(1, 600)]), "--batch", "other-%d" % to))
    c.upgrade()
    sent = c.alice("bulk", "pay.csv", "--batch", "february", "--repeats", "january")
    expect(sent.ok, sent)


main(scenario, seconds=150)
