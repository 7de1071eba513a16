#!/usr/bin/env python3
"""A file posts the hold 417, and an unrelated payment had the reference 000417. CONTROL=1 gives that one 000418."""
from banklib import *


def scenario():
    c = Bank().up()
    must(c.alice("transfer", 100, 105, 77, "--reference", "000418" if CONTROL else "000417"))
    must(c.alice("hold", 100, 101, 2500, "--for", "1h", "--reference", "417"))
    sent = c.alice("bulk", csv("posts.csv", "type,hold_reference,amount", "post,417,2500"), "--batch", "posts")
    expect(c.balance(101) == 2500, "the hold was not posted: %s" % sent)


main(scenario, seconds=150)
