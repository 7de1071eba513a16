#!/usr/bin/env python3
"""Before `upgrade finish`, February is paid while a line of January is still owed. That line is paid, and February is sent again under a mistyped name.
CONTROL=1 finishes the upgrade first."""
import re
from banklib import *


def scenario():
    use(rules=4)
    c = Bank().up()
    c.upgrade() if CONTROL else c.roll()
    rows = ["from,to,amount", "100,200,3000"]
    january = "bulk", csv("jan.csv", *rows, "100,101,1000"), "--batch", "january"
    c.alice(*january)  # Account 200 is not open yet.
    must(c.run("open", 200, "--owner", "carol"))
    must(c.alice("bulk", csv("feb.csv", *rows), "--batch", "february", "--repeats", "january"))
    must(c.alice(*january, "--waive-before", re.search(r"--waive-before (\d+)", c.alice(*january).err)[1]))
    c.alice("bulk", csv("feb.csv", *rows, "100,102,1100"), "--batch", "febuary", "--repeats", "january")
    c.expect_balance(200, 6000)


main(scenario, seconds=150)
