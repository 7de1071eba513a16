#!/usr/bin/env python3
"""Voter c is copying 60 MB of log over a slow link when the power fails. The other two are whole. CONTROL=1 only restarts the processes."""
import contextlib
import socket
from notarylib import *


def trickle(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            sink.sendall(data)
            time.sleep(len(data) / 500_000)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve_socks5(near):
    take = lambda n: near.recv(n, socket.MSG_WAITALL)
    with near, contextlib.suppress(OSError, IndexError):
        take(take(2)[1])
        near.sendall(b"\5\0")
        host = socket.inet_ntoa(take(4)) if take(4)[3] == 1 else take(take(1)[0]).decode()
        far = socket.create_connection((host, int.from_bytes(take(2), "big")))
        near.sendall(b"\5\0\0\1" + bytes(6))
        background(trickle, near, far)
        trickle(far, near)


def slow_proxy(listener):
    while True:
        background(serve_socks5, listener.accept()[0])


def scenario():
    c = Notarised().up()
    c.power_off("c")
    for _ in range(3):
        must(c.load(1000, memo=20_000, seconds=40))
    background(slow_proxy, socket.create_server(("127.0.9.1", 1080)))
    start_c = lambda: c.start("c", "--proxy", "socks5://127.0.9.1:1080")
    start_c()
    time.sleep(3)
    must(c.pay(seconds=20))
    c.stop(*c.running(), how=signal.SIGKILL) if CONTROL else c.power_off()
    c.on("a", "b", *NOTARIES)
    start_c()
    expect(c.saves(25), "the log waits for c: %s" % c.codes())


main(scenario, seconds=150)
