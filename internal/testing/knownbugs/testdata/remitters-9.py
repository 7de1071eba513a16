#!/usr/bin/env python3
"""A file is paid as a named batch. The fourth release's `bulk --again` is then given the same file, with ids. CONTROL=1 leaves the ids out."""
from banklib import *


def scenario():
    use(rules=3)
    c = Bank(notaries=()).up()
    c.upgrade("--no-notaries")
    must(c.alice("bulk", csv("payroll.csv", "from,to,amount", "100,101,3000"), "--batch", "february", "--again"))
    if not CONTROL:
        csv("payroll.csv", "id,from,to,amount", must(tally("id")).out.strip() + ",100,101,3000")
    use(rules=3)
    c.alice("bulk", "payroll.csv", "--again")
    use()
    c.expect_balance(101, 3000)


main(scenario, seconds=150)
