#!/usr/bin/env python3
"""A collector pays files under a mandate: with references before an upgrade, and with none after it. Another owner has placed a hold.
CONTROL=1 places none."""
from banklib import *


def scenario():
    use(rules=4)
    c = Bank().up()
    must(c.alice("mandate", 100, "carol", 10**6))
    if not CONTROL:
        must(c.alice("hold", 100, 102, 5, "--for", "1h", "--reference", "order"))
    collect = lambda day: c.by("carol", "bulk", csv("day.csv", "from,to,amount,reference", "100,101,%d,%s" % (5000 + day, "A" * (day == 1))), "--batch", "day-%d" % day)
    must(collect(1))
    c.upgrade()
    second = collect(2)
    expect(second.ok, second)


main(scenario, seconds=150)
