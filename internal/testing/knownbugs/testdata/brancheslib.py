"""Helpers for the scripts about learners."""
import re
from reportlib import *


def metric(c, name, key):
    found = re.search(r"^%s (\S+)" % key, c.call(name, "/metrics", seconds=5)[1].get("text", ""), re.M)
    return float(found.group(1)) if found else -1


def size(c, name):
    return int(c.call(name, "LogService/GetEntry", {"index": 1 << 40, "freshness": {"minIndex": 0}}, 3)[1].get("verified", {}).get("index", -1))


def tail(c, name, body):
    """One Tail in JSON, as curl would make it. Returns the count of entries, and the error if there is one."""
    link, raw = http.client.HTTPSConnection(c.address[name], context=c.tls(), timeout=30), json.dumps(body).encode()
    link.request("POST", "/tally.v1.LogService/Tail", struct.pack(">BI", 0, len(raw)) + raw, {"Content-Type": "application/connect+json"})
    answer, count = link.getresponse(), 0
    while True:
        last, length = struct.unpack(">BI", answer.read(5))
        message = json.loads(answer.read(length))
        if last:
            return count, message.get("error")
        count += len(message.get("entries", []))
