"""Trigger: alice has 2,000 accounts, opened by one command, and is 30 ms from the nodes each way. Her program follows them from an empty cursor. No fault.
Right outcome: the first posting comes within a minute, as it does in `tally follow`.
CONTROL=1 gives her 20 accounts. CLIENT chooses the language, as connectorslib.py says."""
import asyncio

from connectorslib import *

DELAY, PROXY_PORT = 0.03, 1080


async def carry(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 16):
            loop.call_later(DELAY, writer.write, data)
    except OSError:
        pass
    loop.call_later(DELAY + 0.001, writer.close)


async def serve(reader, writer):
    """A SOCKS5 proxy to the ports of this namespace, which stands for the distance."""
    await reader.readexactly((await reader.readexactly(2))[1])
    writer.write(b"\5\0")
    kind = (await reader.readexactly(4))[3]
    await reader.readexactly(4 if kind == 1 else (await reader.readexactly(1))[0])
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int.from_bytes(await reader.readexactly(2), "big"))
    writer.write(b"\5\0\0\1" + bytes(6))
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


async def proxy():
    await (await asyncio.start_server(serve, "127.0.0.1", PROXY_PORT)).serve_forever()


def test(bank):
    driver, accounts = Driver(), [str(1000 + n) for n in range(20 if CONTROL else 2000)]
    bank.found()
    threading.Thread(target=lambda: asyncio.run(proxy()), daemon=True).start()
    bank.must("open", 1000, "--count", len(accounts), "--owner", "alice")
    alice = bank.folder("alice", "alice-far", proxy=f"socks5://127.0.0.1:{PROXY_PORT}")
    began, go = time.monotonic(), bank.spawn("follow", *accounts, user=alice, stdout=subprocess.PIPE)
    go.stdout.readline()
    go.kill()
    say(f"tally follow has the first posting after {time.monotonic() - began:.0f} s")
    began, follower = time.monotonic(), driver.ask("follow", handle=driver.connect(alice), accounts=accounts)["id"]
    answer = driver.ask("next", handle=follower, patience=220)
    took = time.monotonic() - began
    say(f"{CLIENT} after {took:.0f} s:", answer.get("message") or f"{len(answer['movements'])} movements")
    return took > 60 or bool(answer.get("error"))


main(test)
