"""A cluster with notaries, its faults, and the runbooks' steps."""
import threading
import uuid
from shelveslib import *

NOTARIES = ["a-notary", "b-notary", "c-notary"]


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Notarised(Cluster):
    """Voters a, b and c with their notaries, and the clients alice, bob and carol."""

    def __init__(self, flags=(), notaries=NOTARIES, **options):
        places = {n: "127.0.7.%d:7400" % (i + 1) for i, n in enumerate(notaries)}
        super().__init__(flags=["--client=alice,bob,carol", *flags, *("--notary=%s=%s" % (n[0], a) for n, a in places.items())], **options)
        self.role.update(dict.fromkeys(places, "notary"))
        self.address.update(places)

    def up(self):
        self.on(*self.role)
        must(self.settle(30))
        return self.accounts()

    def on(self, *names):
        for name in names:
            self.start(name)

    def running(self):
        return [name for name, node in self.nodes.items() if node.poll() is None]

    def power_off(self, *names):
        """Kills these nodes, or all. Their rollback markers go, and their hosts get new boot ids."""
        names = names or self.running()
        self.stop(*names, how=signal.SIGKILL)
        for name in names:
            for path in files_in("/dev/shm"):
                if "-%s." % name in path or "-%s-" % name in path:
                    os.remove(path)
            self.boots[name] = os.path.abspath(str(uuid.uuid4()))
            write(self.boots[name], self.boots[name][-36:] + "\n")

    def wipe(self, name):
        shutil.rmtree(self.dir(name) + "/data")

    def copy(self, *names):
        """Takes an image of these stopped nodes' folders."""
        for name in names:
            sh("cp", "-a", self.dir(name), name + "-image")

    def put_back(self, *names):
        for name in names:
            shutil.rmtree(self.dir(name))
            sh("cp", "-a", name + "-image", self.dir(name))

    def place(self, name, role):
        self.role[name], self.address[name] = role, "127.0.9.%d:7400" % len(self.role)
        return self.address[name]

    def add(self, name, role):
        """Issues and starts a further node. Returns its address."""
        must(tally("credentials", "issue", name, "--role", role, "--address", self.place(name, role), "--dir", self.folder, "--timeout", "2s"))
        self.on(name)
        return self.address[name]

    def new_notary(self, name):
        address = self.add(name, "notary")
        must(self.ready(name, 20))
        return address

    def reset(self, notary):
        self.power_off(notary)
        self.wipe(notary)
        must(tally("notary", "reset", "--config", self.dir(notary)))
        self.on(notary)

    def found_on_a(self):
        """The runbook "Lose two voters", up to the start. Returns the successor's nodes."""
        must(tally("successor", "fence", "a.json", "--config", self.dir("a")))
        flags = ["--voter=%s=%s" % (n, self.place(n, "voter")) for n in "de"] + ["--notary=%s=%s" % (n, self.place(n + "-notary", "notary")) for n in "de"]
        must(self.run("successor", "found", self.folder, "a.json", *flags))
        for name in "a", "a-notary":
            shutil.copy(self.folder + "/ca.pem", self.dir(name))
            must(tally("successor", "join", self.folder + "/genesis.json", "--config", self.dir(name)))
        return ["a-notary", "d-notary", "e-notary", *"ade"]

    def resume_by_runbook(self, *flags):
        """tally resume, with the flags that its refusals name for a cluster that has no learners."""
        resumed = self.resume(*flags, "--timeout", "15s")
        for flag in "--old-host-off", "--no-witnesses":
            if not resumed.ok and flag in resumed.text:
                flags += (flag,)
                resumed = self.resume(*flags, "--timeout", "15s")
        return resumed

    def saves(self, seconds):
        return until(lambda: self.pay(seconds=3).ok, seconds)

    def codes(self):
        return sorted({alarm["code"] for alarm in self.alarms()})
