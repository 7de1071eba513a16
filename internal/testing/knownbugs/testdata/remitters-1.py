#!/usr/bin/env python3
"""The fourth release leaves a named batch half paid. After the upgrade the file is sent under another name, with `--again`. CONTROL=1 keeps the name."""
from banklib import *


def scenario():
    use(rules=3)
    c = Bank(notaries=()).up()
    c.alice("bulk", csv("pay.csv", "from,to,amount", "100,101,2500", "100,200,1500"), "--batch", "february", "--again")
    must(c.run("open", 200, "--owner", "carol"))
    c.upgrade("--no-notaries")
    c.alice("bulk", "pay.csv", "--batch", "february" if CONTROL else "payroll-2", "--again")
    c.expect_balance(101, 2500)


main(scenario, seconds=150)
