#!/usr/bin/env python3
"""A memo before the amount has a comma, and no quotes. CONTROL=1 quotes it."""
from banklib import *


def scenario():
    c = Bank().up()
    memo = '"rest of 2,500"' if CONTROL else "rest of 2,500"
    sent = c.alice("bulk", csv("pay.csv", "from,to,memo,amount,reference", "100,101,%s,1200" % memo), "--batch", "pay")
    c.expect_balance(101, 1200 if sent.ok else 0)


main(scenario, seconds=150)
