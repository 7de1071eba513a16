#!/usr/bin/env python3
"""Two notaries are replaced by `resume --notary`. They return with their voters' folders and continuity marks from that outage, which stand for copies of memory.
The third voter is restored too, and its notary is sound. CONTROL=1 keeps the old notaries off."""
import mmap
from pathlib import Path
from banklib import *


def revert(c, name):
    """Plays a hypervisor's revert: files keep their inodes, and the mark its change time."""
    image, folder = name + "-image", c.dir(name)
    old = {path.replace(image, folder, 1): Path(path).read_bytes() for path in files_in(image)}
    for path in set(files_in(folder)) - set(old):
        os.remove(path)
    for path, content in old.items():
        if not os.path.exists(path) or Path(path).read_bytes() != content:
            Path(path).write_bytes(content)
    for path in files_in("marks"):
        if "-%s." % name in path and path.endswith(".mark"):
            with open(path.replace("marks", "/dev/shm", 1), "r+b") as file, mmap.mmap(file.fileno(), 0) as mark:
                if mark[:] != Path(path).read_bytes():  # A store that faulted the page in would move that time.
                    mark[:] = Path(path).read_bytes()


def scenario():
    c = Bank().up()
    c.power_off("b-notary", "c-notary")
    c.stop(*"abc")
    c.copy(*"abc")
    sh("cp", "-a", "/dev/shm", "marks")
    c.on(*"abc")
    must(c.resume_by_runbook("--no-witnesses", *("--notary=%s=%s" % (v, c.new_notary(v + "-notary-2")) for v in "bc")))
    must(c.settle(40))
    must(c.spend_most(101))
    c.stop(*"abc", how=signal.SIGKILL)
    revert(c, "b")
    revert(c, "c")
    c.put_back("a")
    c.power_off("a")
    c.on(*"abc", *(() if CONTROL else ("b-notary", "c-notary")))
    time.sleep(6)
    c.expect_one_history()


main(scenario, seconds=150)
