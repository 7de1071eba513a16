"""Trigger: 200 of alice's payments wait for carol, whose host is 30 ms from the nodes each way. Carol runs `tally approvals`. No fault.
Right outcome: she gets the list, since --timeout bounds each wait for the cluster and no node keeps her waiting.
CONTROL=1 has only 20 payments wait."""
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
    bank.found()
    threading.Thread(target=lambda: asyncio.run(proxy()), daemon=True).start()
    bank.must("approver", 100, "carol", "--over", 0, user="alice")
    carol, alice = bank.folder("carol", "carol-far", proxy=f"socks5://127.0.0.1:{PROXY_PORT}"), Api("alice", PORTS["a"])
    for number in range(20 if CONTROL else 200):
        if alice.execute({"transfer": {"from": 100, "to": 200, "amount": 5}, "reference": {"text": f"INV-{number}"}})["code"] != "waiting":
            raise RuntimeError("the payment does not wait")
    codes = []
    for _ in range(3):
        began, done = time.monotonic(), bank.run("approvals", user=carol)
        say(f"exit {done.returncode} after {time.monotonic() - began:.1f} s, {len(done.stdout.splitlines())} lines. {done.stderr[:300]}")
        codes.append(done.returncode)
    return all(codes)


main(test)
