"""Helpers for the scripts about retention and the archive."""
from reportlib import *
CONTROL = bool(os.environ.get("CONTROL"))
def say(*w): print("[%5.1f]" % (time.time() - START), *w, flush=True)
def settings(c, name, **fields):
    """Edits a node's node.json; None removes a field."""
    path = c.dir(name) + "/node.json"
    s = json.load(open(path)); s.update(fields)
    s = {k: v for k, v in s.items() if v is not None}
    write(path, json.dumps(s, indent=1)); return s
def metric(c, name, key):
    for line in c.call(name, "/metrics")[1].get("text", "").splitlines():
        if line.startswith(key + " "): return float(line.split()[1])
def first(c, name): return int(metric(c, name, "tally_first_index") or 0)
def bench(c, seconds, rate=8000, size=200, **o):
    return c.run("bench", "--rate", rate, "--size", size, "--duration", "%ss" % seconds, **o)
def new_archive():
    archive = os.path.abspath("archive"); os.mkdir(archive)
    must(tally("archive", "init", archive, "--genesis", "bank/genesis.json")); return archive
def size(c, name): return int(metric(c, name, "tally_verified_entries_total") or 0)
def prune_past(c, names, index, seconds=40):
    if not until(lambda: bench(c, 2).ok and all(first(c, n) > index for n in names), seconds): raise Setup("nothing was pruned")
