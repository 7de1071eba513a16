#!/usr/bin/env python3
"""After a power cut two notaries stay down. `resume --notary` refuses, for lack of `--old-host-off`, and they then return. CONTROL=1 makes only a dry run."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.power_off()
    c.on("a-notary")
    for name in "abc":
        c.start(name, "--mark-dir", tempfile.mkdtemp(dir="/dev/shm"))
    notaries = ["--notary=%s=%s" % (v, c.new_notary(v + "-notary-2")) for v in "bc"]
    refused = c.resume(*notaries, "--no-witnesses", "--timeout", "15s", *(["--dry-run"] if CONTROL else []))
    c.on("b-notary", "c-notary")
    expect(c.saves(20), "the log stays stopped, after %s" % refused)


main(scenario, seconds=150)
