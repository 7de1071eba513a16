#!/usr/bin/env python3
"""A first successor carries a lone voter's votes, seals them, and is lost. The second successor drops the first one's era, which certified the archive's seal. So `resume` refuses until that seal is moved away.
CONTROL=1 lets the first successor seal a pack past its inheritance."""
import threading
import uuid
from shelveslib import *
import re
T = lambda: os.environ["TALLY"]
PACK = 4096
NEW = ["--voter", "d=127.0.6.21:7400", "--voter", "e=127.0.6.22:7400"]
def adopt(c, *names):
    for i, n in enumerate(names): c.role[n] = "voter"; c.address[n] = "127.0.6.%d:7400" % (21 + i)
def hosts(c):
    os.makedirs("hosts", exist_ok=True)
    for n in c.role:
        if n not in c.away:
            shutil.copytree(c.dir(n), "hosts/" + n); shutil.rmtree(c.dir(n) + "/data", ignore_errors=True); c.away[n] = "hosts/" + n
def submit_at_once(c, name, count):
    """No receipt comes, so each call ends after its three seconds."""
    new_id = lambda: str(uuid.UUID("%012x7%s8%s" % (int(time.time() * 1000), os.urandom(2).hex()[:3], os.urandom(8).hex()[:15])))
    calls = [threading.Thread(target=c.call, args=(name, "LogService/Submit", {"command": {"id": new_id(), "opaque": True}}, 3)) for _ in range(count)]
    [call.start() for call in calls]; [call.join() for call in calls]
def attempt():
    c = Cluster(learners=["l1"]); hosts(c); archive = new_archive(); [settings(c, n, archive=archive) for n in "abc"]; c.up(); time.sleep(3); lead = c.status().get("leader") or "a"; rest = [n for n in "abc" if n != lead]
    must(c.load(PACK - 40 - size(c, lead))); until(lambda: size(c, "l1") >= PACK - 40, 10)
    c.send(signal.SIGSTOP, *rest); submit_at_once(c, lead, 100); c.stop(*c.role, how=9)
    fence = lambda *ns: [must(tally("successor", "fence", n + ".json", "--config", c.dir(n))) for n in ns]
    def join(*ns, f=()):
        for n in ns: shutil.copyfile("bank/ca.pem", c.dir(n) + "/ca.pem"); must(tally("successor", "join", "bank/genesis.json", "--config", c.dir(n), *f))
    def found(*a): r = tally("successor", "found", "bank", *a); say(r.code, r.text.split("It revokes")[0].strip().replace("\n", " | ")); return r
    fence(lead, "l1"); r = must(found(lead + ".json", "l1.json", "--voter", "x=127.0.6.31:7400", "--voter", "y=127.0.6.32:7400")); join(lead, "l1")
    votes = re.search(r"keeps entries (\d+) to (\d+)", r.out)
    if not votes or not int(votes[1]) < PACK <= int(votes[2]): return None
    c.role.update(x="voter", y="voter"); c.address.update(x="127.0.6.31:7400", y="127.0.6.32:7400"); [c.start(n) for n in (lead, "x", "y")]
    must(c.resume("--no-witnesses", "--timeout", "20s")); must(c.load(4200 if CONTROL else 1)); time.sleep(3); c.stop(lead, "x", "y", how=9); fence("l1")
    again = ["l1.json", *NEW, "--voter", "f=127.0.6.23:7400"]; offer = re.search(r"--give-up ((\d+)-\d+)", found(*again, "--dry-run").text)
    if not CONTROL and (not offer or int(offer[2]) < PACK): return None
    r = must(found(*again, *(["--give-up", offer[1]] if offer else [])))
    join("l1"); adopt(c, "d", "e", "f"); [c.start(n) for n in ("l1", "d", "e", "f")]; r = c.resume("--timeout", "15s"); say(r)
    if expect("another cluster has sealed" not in r.text, r): must(r)
    return "the successor starts"
def scenario():
    for n in range(12):   # until the lone votes cross the end of a pack
        os.mkdir(str(n)); os.chdir(str(n))
        if said := attempt(): return said
    raise Setup("the lone votes never cross the end of a pack")
main(scenario, seconds=150)
