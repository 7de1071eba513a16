"""Trigger: the log is idle. Alice, who lacks the reader role, exports up to the log's present size, as a node reports it. No fault.
Right outcome: exit 0, as with the reader role; or at worst exit 3 after a minute.
CONTROL=1 has somebody else send one command after the export has started."""
from connectorslib import *


def test(bank):
    bank.found()
    database = Postgres()
    bank.must("balance", 100, user="alice")
    read = lambda: (time.sleep(5), Api("alice", PORTS["a"]).call("LogService/GetCertificate", {})["verified"]["index"])[1]
    until(lambda: read() == read(), 60)  # A new cluster logs a few facts first.
    bank.must("transfer", 100, 200, 5, user="alice")
    size = read()
    export = "export", "postgres", database.URL, "--until", size
    bank.must(*export, "--schema", "everything", show=True)
    running = bank.spawn(*export, user="alice", log="export.log")
    if CONTROL:
        time.sleep(5)
        bank.must("submit", "anything")
    until(lambda: running.poll() is not None, 70)
    say("alice's export", "still runs after 70 s" if running.poll() is None else f"exits {running.returncode}", "\n" + open("export.log").read())
    return running.poll() != 0


main(test)
