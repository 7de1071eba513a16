#!/usr/bin/env python3
"""A finished payroll is sent again with its `--again`, under an unlike name. CONTROL=1 keeps the name."""
from banklib import *


def scenario():
    c = Bank().up()
    payroll = csv("payroll.csv", "from,to,amount", "100,101,3000")
    must(c.alice("bulk", payroll, "--batch", "payroll-2027-02", "--again"))
    c.alice("bulk", payroll, "--batch", "payroll-2027-02" if CONTROL else "february", "--again")
    c.expect_balance(101, 3000)


main(scenario, seconds=150)
