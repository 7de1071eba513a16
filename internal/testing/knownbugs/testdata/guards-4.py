#!/usr/bin/env python3
"""Carol asks for mandates on her own account. Each proof of absence has its neighbours' keys, which are unsalted hashes. CONTROL=1 asks for no proof."""
import base64
import hashlib
import struct
from banklib import *


def scenario():
    c = Bank().up()
    must(c.by("carol", "open", 300))
    must(c.alice("mandate", 100, "clinic", 5000))
    key = b"\3" + hashlib.sha256(struct.pack(">BQI", 3, 100, len("clinic")) + b"clinic").digest()[:23]
    c.user, shown = "bank/users/carol", set()
    for n in range(10):
        status, answer = c.call("a", "LedgerService/GetMandate", {"account": 300, "name": "name-%d" % n, "attest": not CONTROL, "freshness": {"barrier": True}})
        if status != 200:
            raise Setup(str(answer))
        for proof in answer.get("proof", {}).get("rows", []):
            row = base64.b64decode(proof["row"])
            shown |= {row[:8] + row[16:32], row[32:56]}
    expect(key not in shown, "Carol can tell that the clinic has a mandate on Alice's account")


main(scenario, seconds=150)
