"""Trigger: alice lists a branch in connection.json, and whoever holds the key of one of her viewers answers at that address with a false amount.
Right: a plain tally balance gives the true balance, or fails. Today it gives the false one, marked as the branch's word. CONTROL=1 changes no amount."""
from accesslib import *

KEY, REAL, LISTED = "bank/users/alice+books/credential.pem", 7501, 7500


def forms(number):
    return number.to_bytes(8, "big"), varint(number), varint(2 * number)


def relay(raw, context, barrier):
    """Passes on the real branch's answers, with FALSE in the place of TRUE."""
    try:
        with context.wrap_socket(raw, server_side=True) as reader, dial(KEY, REAL, "tally-read/1") as branch:
            branch.sendall(take_frame(reader, 2))
            reader.sendall(take_frame(branch, 2))
            while True:
                request = take_frame(reader)
                if b"/Barrier" in request and barrier:  # It repeats the first barrier, so that it answers before any voter.
                    reader.sendall(barrier[0][:4] + request[4:12] + barrier[0][12:])
                    continue
                branch.sendall(request)
                answer = take_frame(branch)
                if b"/Barrier" in request:
                    barrier.append(answer)
                for true, false in zip(forms(TRUE), forms(TRUE if CONTROL else FALSE)):
                    answer = answer.replace(true, false)
                reader.sendall(answer)
    except (OSError, EOFError):
        pass


def serve(listener):
    context, barrier = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(KEY)
    context.set_alpn_protocols(["tally-read/1"])
    context.num_tickets = 0
    while True:
        threading.Thread(target=relay, args=[listener.accept()[0], context, barrier], daemon=True).start()


def test(cluster):
    cluster.found("alice")
    cluster.issue("alice+books", "viewer")
    cluster.must("admin", "open", 1, "--issuing")
    cluster.must("admin", "open", 100, "--owner", "alice", "--amount", TRUE, "--from", 1)
    cluster.spawn("branch", [TALLY, "branch", "--data", "branch", "--listen", f"127.0.0.1:{REAL}"], "alice+books")
    threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", LISTED))], daemon=True).start()
    with open("bank/users/alice/connection.json", "r+") as file:
        settings = json.load(file) | {"branches": [f"127.0.0.1:{LISTED}"]}
        file.seek(0), file.truncate(), json.dump(settings, file)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:  # A voter answers until the branch is ready, and whenever it is quicker.
        done = cluster.show("alice", "balance", 100)
        if done.returncode == 0 and str(FALSE) in done.out:
            return f"tally balance shows {FALSE}, and the account has {cluster.balance(100)}"
        time.sleep(2)


main(test)
