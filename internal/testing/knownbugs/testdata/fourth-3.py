#!/usr/bin/env python3
"""One tail over HTTP/2 has a reader that pauses for 55 s. Meanwhile another program of that name sends one request that is too large.
The name is nowhere near its share. CONTROL=1 leaves that request out."""
import os, sys
sys.dont_write_bytecode = True
from reportlib import *


def scenario():
    c = Cluster(learners=["l"]).up()
    request = b'{"from":0}'
    open("request", "wb").write(struct.pack(">BI", 0, len(request)) + request)
    write("large", json.dumps({"data": "A" * (20 << 20)}))
    curl = ["curl", "-sSN", "--http2", "--cacert", c.user + "/ca.pem", "--cert", c.user + "/credential.pem"]
    url = "https://%s/tally.v1.LogService/" % c.address["l"]
    tail = spawn([*curl, "-H", "Content-Type: application/connect+json", "--data-binary", "@request", "-o", "tail", url + "Tail"], stderr=subprocess.PIPE, text=True)
    if not until(lambda: os.path.exists("tail") and os.path.getsize("tail"), 5):
        raise Setup("the tail did not start")
    tail.send_signal(signal.SIGSTOP)
    time.sleep(52)
    said = "nothing"
    if not os.environ.get("CONTROL"):
        said = sh(*curl, "-H", "Content-Type: application/json", "--data-binary", "@large", url + "Submit")
    time.sleep(3)
    tail.send_signal(signal.SIGCONT)
    ident = new_id()
    must(c.pay("--id", ident))
    arrived = until(lambda: ident.encode() in open("tail", "rb").read(), 5)
    expect(arrived, "the paused tail was closed (%s), after another call was told %s" % (tail.stderr.read() if tail.poll() is not None else "no error", said))
    return "the tail went on"


main(scenario, seconds=100)
