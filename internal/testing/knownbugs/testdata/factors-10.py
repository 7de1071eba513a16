#!/usr/bin/env python3
"""A cluster that began under the fourth release is upgraded twice. The fifth release's `bulk` then sends a new file. CONTROL=1 sends it with this build."""
from banklib import *


def scenario():
    use(rules=3)
    c = Bank(notaries=()).up()
    c.upgrade("--no-notaries", rules=4)
    c.upgrade("--no-notaries")
    use(rules=None if CONTROL else 4)
    sent = c.alice("bulk", csv("pay.csv", "from,to,amount", "100,101,2500"), "--batch", "pay")
    expect(sent.code != 3, sent)


main(scenario, seconds=150)
