#!/usr/bin/env python3
"""Over JSON, GetBalance is asked for the account 1.000. CONTROL=1 writes 1000."""
from notarylib import *


def scenario():
    c = Notarised().up()
    must(c.run("open", 1000))
    status, answer = c.call("a", "LedgerService/GetBalance", {"account": "1000" if CONTROL else "1.000", "freshness": {"barrier": True}})
    expect(status == 400 or answer["account"]["number"] == "1000", "it answers with %s" % answer.get("account"))


main(scenario, seconds=150)
