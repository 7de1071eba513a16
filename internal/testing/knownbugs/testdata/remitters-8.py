#!/usr/bin/env python3
"""A pack with one movement of an account is lost and given up. Then a statement of an earlier period is asked for. CONTROL=1 loses nothing."""
import glob
from banklib import *


def scenario():
    c = Bank(flags=["--horizon", "5s"])
    archive = new_archive()
    for name in "abc":
        settings(c, name, archive=archive, retain="1MiB")
    c.up()
    pay = lambda: must(c.alice("transfer", 100, 101, 1, "--json")).json["index"]
    grow_to = lambda entries: until(lambda: bench(c, 1, rate=15000).ok and size(c, "a") > entries, 60, 0)
    early = [pay() for _ in range(5)]
    grow_to(20_000)
    lost = pay() // 4096 * 4096
    grow_to(200_000)
    pay()
    time.sleep(8)
    if not CONTROL:
        for path in glob.glob("archive/*/packs/*/%020d.*" % lost):
            os.remove(path)
        must(c.run("archive", "give-up", archive, "--from", lost, "--to", lost + 4096))
    c.roll()  # so that no cache answers
    must(c.by("bob", "history", 101, "--start", early[-1]))
    statement = c.by("bob", "statement", 101, "--until", early[2])
    expect(statement.ok, "a history proves those entries, and a statement gives %s" % statement)


main(scenario, seconds=150)
