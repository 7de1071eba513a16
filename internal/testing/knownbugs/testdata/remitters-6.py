#!/usr/bin/env python3
"""Before an upgrade, a file grants a mandate, and its batch is then extended. The mandate is used up, and the first file is sent under another name.
CONTROL=1 does not extend it."""
from banklib import *


def scenario():
    use(rules=4)
    c = Bank().up()
    rows = ["type,account,name,limit", "mandate,100,carol,500"]
    must(c.alice("bulk", csv("first.csv", *rows), "--batch", "one"))
    if not CONTROL:
        must(c.alice("bulk", csv("longer.csv", *rows, "mandate,100,bob,1"), "--batch", "one"))
    must(c.by("carol", "transfer", 100, 101, 500))
    c.upgrade()
    c.alice("bulk", "first.csv", "--batch", "two")
    c.by("carol", "transfer", 100, 101, 500)
    c.expect_balance(101, 500)


main(scenario, seconds=150)
