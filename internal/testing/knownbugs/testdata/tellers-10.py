#!/usr/bin/env python3
"""The manual gives accounts to a credential's name up to any +, so such a name is issued. CONTROL=1 uses a dash."""
from notarylib import *


def scenario():
    c = Notarised().up()
    issued = c.run("credentials", "issue", "alice-payroll" if CONTROL else "alice+payroll", "--role", "client", "--dir", "bank")
    expect(issued.ok, issued)


main(scenario, seconds=150)
