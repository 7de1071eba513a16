#!/usr/bin/env python3
"""A client sends a notary forty status requests of 4 MB side by side. All are denied, but only once they are read. CONTROL=1 sends two bytes in each."""
from notarylib import *


def scenario():
    c = Notarised().up()
    c.user, length = "bank/users/alice", 2 if CONTROL else 4_000_000

    def ask():
        for _ in range(3):
            link = http.client.HTTPSConnection(c.address["a-notary"], context=c.tls(), timeout=15)
            try:
                link.request("POST", "/tally.v1.AdminService/GetStatus", b" " * (length - 2), {"Content-Type": "application/json", "Content-Length": str(length)})
                time.sleep(3)
                link.send(b"{}")
                link.getresponse()
            except (OSError, http.client.HTTPException):
                pass  # An early refusal is right.
            link.close()

    for thread in [background(ask) for _ in range(40)]:
        thread.join()
    peak = next(int(line.split()[1]) // 1024 for line in open("/proc/%d/status" % c.nodes["a-notary"].pid) if line.startswith("VmHWM"))
    expect(peak < 100, "a notary that is sized at about 40 MB has used %d MiB" % peak)


main(scenario, seconds=150)
