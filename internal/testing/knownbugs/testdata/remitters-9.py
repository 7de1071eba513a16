#!/usr/bin/env python3
"""A file is paid as a named batch. The fifth release's `bulk --again` is then given it under another name. CONTROL=1 uses this build."""
from banklib import *


def scenario():
    c = Bank().up()
    must(c.alice("bulk", csv("payroll.csv", "from,to,amount", "100,101,3000"), "--batch", "february"))
    use(rules=None if CONTROL else 4)
    c.alice("bulk", "payroll.csv", "--batch", "febuary", "--again")
    use()
    c.expect_balance(101, 3000)


main(scenario, seconds=150)
