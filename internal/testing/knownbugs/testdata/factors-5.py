#!/usr/bin/env python3
"""An ignored name before the amount has a comma, and no quotes. CONTROL=1 quotes it."""
from banklib import *


def scenario():
    c = Bank().up()
    name = '"Smith, John"' if CONTROL else "Smith, John"
    sent = c.alice("bulk", csv("pay.csv", "from,to,name,hours,amount,memo", "100,101,%s,40,1200" % name), "--batch", "pay", "--ignore-column=name", "--ignore-column=hours")
    c.expect_balance(101, 1200 if sent.ok else 0)


main(scenario, seconds=150)
