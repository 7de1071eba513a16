"""Owners, their accounts and their payment files."""
from notarylib import *


def csv(path, *rows):
    write(path, "\n".join(rows) + "\n")
    return path


class Bank(Notarised):
    """Alice owns account 100, which has a million. Bob owns 101 to 110."""

    def up(self):
        super().up()
        must(self.run("open", 100, "--owner", "alice", "--amount", 10**6, "--from", 1))
        must(self.run("open", 101, "--owner", "bob", "--count", 10))
        return self

    def by(self, user, *args):
        return tally(*args, "--connection", "%s/users/%s" % (self.folder, user))

    def alice(self, *args):
        return self.by("alice", *args)

    def balance(self, account):
        return must(self.run("balance", account, "--json")).json["balance"]

    def expect_balance(self, account, owed):
        got = self.balance(account)
        expect(got == owed, "account %d is owed %d, and has %d" % (account, owed, got))
