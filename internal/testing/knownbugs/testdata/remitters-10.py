#!/usr/bin/env python3
"""Bob reads with the fourth release's command. After the upgrade Alice pays him from a file. CONTROL=1 pays him by hand."""
from banklib import *


def scenario():
    use(rules=3)
    c = Bank(notaries=()).up()
    c.upgrade()
    must(c.alice("transfer", 100, 101, 5) if CONTROL else c.alice("bulk", csv("pay.csv", "from,to,amount,reference", "100,101,5,R"), "--batch", "pay", "--total", 5, "--decimals", 0))
    use(rules=3)
    history = c.by("bob", "history", 101)
    expect(history.code != 6, "honest voters' answers are called false: %s" % history)


main(scenario, seconds=150)
