"""Helpers for the scripts about learners."""
import re
from reportlib import *


def metric(c, name, key):
    found = re.search(r"^%s (\S+)" % key, c.call(name, "/metrics", seconds=5)[1].get("text", ""), re.M)
    return float(found.group(1)) if found else -1


def size(c, name):
    return int(c.call(name, "LogService/GetEntry", {"index": 1 << 40, "freshness": {"minIndex": 0}}, 3)[1].get("verified", {}).get("index", -1))
