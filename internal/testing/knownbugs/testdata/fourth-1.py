#!/usr/bin/env python3
"""A client whose one line to all three voters is slow runs `tally bulk`. CLIENT names another binary for the client alone."""
import re, sys
sys.dont_write_bytecode = True
from reportlib import *

KBIT, LINES, MEMO = (int(os.environ.get(k, v)) for k, v in (("KBIT", 320), ("LINES", 1500), ("MEMO", 900)))


def scenario():
    holder = spawn(["unshare", "-n", "sleep", "300"])
    until(lambda: os.readlink("/proc/%d/ns/net" % holder.pid) != os.readlink("/proc/self/ns/net"), 5, 0.02)
    branch = ["nsenter", "-t", str(holder.pid), "-n"]
    sh("ip", "link", "add", "v0", "type", "veth", "peer", "name", "v1", "netns", str(holder.pid))
    sh("sh", "-ec", "ip addr add 10.9.1.1/24 dev v0; ip link set v0 up; ip addr add 10.9.0.1/24 dev lo")
    sh(*branch, "sh", "-ec", "ip addr add 10.9.1.2/24 dev v1; ip link set v1 gso_max_segs 1 up; ip route add default via 10.9.1.1; tc qdisc add dev v1 root handle 1: htb default 1")
    sh(*branch, *("tc class add dev v1 parent 1: classid 1:1 htb rate %dkbit quantum 1500" % KBIT).split())
    sh(*branch, *("tc qdisc add dev v1 parent 1:1 pfifo limit %s" % os.environ.get("QUEUE", 20)).split())
    sent = lambda: int(re.search(r"Sent (\d+)", sh(*branch, *"tc -s class show dev v1".split())).group(1))
    c = Cluster(addresses={n: "10.9.0.%d:7400" % (i + 1) for i, n in enumerate("abc")}).up()
    began = time.time()
    bulk = spawn([*branch, os.environ.get("CLIENT") or os.environ["TALLY"], "bulk", c.payments(LINES, MEMO), "--again", "--connection", c.user],
                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until(lambda: bulk.poll() is not None, 85)
    code = bulk.poll()
    bulk.kill()
    cost = "%d kbit/s: after %.0f s, %s of %d lines are booked, and %d kB were sent" % (KBIT, time.time() - began, c.balance(), LINES, sent() // 1000)
    expect(code == 0, "%s: %s %s" % ("still running" if code is None else "exit %d" % code, cost, bulk.stdout.read()[-250:]))
    return cost


main(scenario, seconds=110)
