"""Trigger: bob has 1,500 movements with memos of 1 KB to catch up on, and a line of 3 Mbit/s. His program follows from its cursor, three times. No fault.
Right outcome: it gets postings, as `tally follow` does over the same line.
CONTROL=1 gives the line 30 Mbit/s. MBIT sets another rate. CLIENT chooses the language, as connectorslib.py says."""
import asyncio
from concurrent.futures import ThreadPoolExecutor

from connectorslib import *

MBIT, MOVEMENTS, PROXY_PORT = 30 if CONTROL else float(os.environ.get("MBIT", 3)), 1500, 1080
received = 0


async def carry(reader, writer, line=None):
    """All connections take turns on the line, a packet or two at a time."""
    global received
    try:
        while not writer.is_closing() and (data := await reader.read(4096 * (8 if CONTROL else 1))):
            if line:
                line[0] = max(line[0], time.monotonic() - 0.005) + len(data) * 8 / (MBIT * 1e6)
                received += len(data)
                await asyncio.sleep(line[0] - time.monotonic())
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def proxy():
    line = [0]

    async def serve(reader, writer):
        await reader.readexactly((await reader.readexactly(2))[1])
        writer.write(b"\5\0")
        kind = (await reader.readexactly(4))[3]
        await reader.readexactly(4 if kind == 1 else (await reader.readexactly(1))[0])
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int.from_bytes(await reader.readexactly(2), "big"))
        writer.write(b"\5\0\0\1" + bytes(6))
        up = asyncio.create_task(carry(reader, far_writer))
        down = asyncio.create_task(carry(far_reader, writer, line))
        await up
        down.cancel()

    await (await asyncio.start_server(serve, "127.0.0.1", PROXY_PORT)).serve_forever()


def test(bank):
    driver = Driver()
    bank.found()
    threading.Thread(target=lambda: asyncio.run(proxy()), daemon=True).start()

    def pay(count):
        api = Api("alice", PORTS["a"])
        return [api.execute({"transfer": {"from": 100, "to": 200, "amount": 5}, "memo": os.urandom(500).hex()})["code"] for _ in range(count)]

    if sum(ThreadPoolExecutor(10).map(pay, [MOVEMENTS // 10] * 10), []) != ["ok"] * MOVEMENTS:
        raise RuntimeError("a payment was not booked")
    bob = bank.folder("bob", "bob-slow", proxy=f"socks5://127.0.0.1:{PROXY_PORT}")
    began, go = time.monotonic(), bank.spawn("follow", 200, user=bob, stdout=subprocess.PIPE)
    lines = sum(bool(go.stdout.readline()) for _ in range(MOVEMENTS))
    go.kill()
    say(f"tally follow prints {lines} movements in {time.monotonic() - began:.0f} s, and receives {received / 1e6:.1f} MB")
    handle, cursor, postings = driver.connect(bob), "", 0
    for _ in range(3):
        began, before, follower = time.monotonic(), received, driver.ask("follow", handle=handle, accounts=["200"], cursor=cursor)["id"]
        while postings < MOVEMENTS and not (answer := driver.ask("next", handle=follower)).get("error"):
            cursor, postings = answer["text"], postings + 1
        say(f"{CLIENT} has {postings} postings after {time.monotonic() - began:.0f} s and {(received - before) / 1e6:.1f} MB.", answer.get("error") or "", answer.get("message", "")[:200])
        driver.ask("close", handle=follower)
        if postings == MOVEMENTS:
            return False
        time.sleep(15)  # so that the line is empty again
    return True


main(test)
