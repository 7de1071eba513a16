#!/usr/bin/env python3
"""A payroll with `--again` fails in an outage, before its batch begins. A salary is paid by hand, and the command is run again. CONTROL=1 leaves the flag out."""
from banklib import *


def scenario():
    c = Bank().up()
    command = ["bulk", csv("payroll.csv", "from,to,amount", "100,101,3000"), "--batch", "february", "--timeout", "4s", *([] if CONTROL else ["--again"])]
    c.stop("b", "c", how=signal.SIGKILL)
    if c.alice(*command).code != 3:
        raise Setup("the first run should exit 3")
    c.on("b", "c")
    must(c.settle())
    must(c.alice("transfer", 100, 101, 3000, "--memo", "cannot wait"))
    c.alice(*command)
    c.expect_balance(101, 3000)


main(scenario, seconds=150)
