"""Trigger: the operator begins a rotation of the CA while a member's program runs, and nobody runs tally credentials refresh on its folder.
Right: the program goes on paying, as one with the Go client does. CONTROL=1 refreshes the folder."""
from connectorslib import *


def test(bank):
    driver = Driver()
    bank.found()
    bank.must("credentials", "delegate", "--dir", "bank")
    # The command updates the folders that are under bank, so the member's lies elsewhere.
    shutil.move("bank/users/alice", "alice")
    handle, references = driver.ask("connect", folder=os.path.abspath("alice"), timeout_ms=20_000)["id"], itertools.count()

    def pay():
        return driver.ask("pay", handle=handle, to=200, amount=1, reference=f"INV-{next(references)}", **{"from": 100})

    assert not pay().get("error")
    bank.must("credentials", "rotate-ca", "begin", "--dir", "bank", "--timeout", "1m")
    began = time.monotonic()
    if CONTROL:
        bank.must("credentials", "refresh", "--connection", "alice")
    while time.monotonic() - began < 75:
        if (answer := pay()).get("error"):
            say(f"{time.monotonic() - began:.0f} s into the rotation, a payment in {CLIENT} ends as {answer['error']}: {answer['message']}")
            return True
        time.sleep(1)
    return False


main(test)
