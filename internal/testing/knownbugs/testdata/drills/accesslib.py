"""Shared by the access scripts: a cluster on loopback, in a network namespace and a temporary folder of its own.
Start a script as root from the root of a checkout, with the program in $TALLY.
Exit code: 0 the product is right, 1 the bug shows, 2 it could not be set up. CONTROL=1 leaves the trigger out."""
import base64, http.client, json, os, shutil, signal, socket, ssl, struct, subprocess, sys, tempfile, threading, time, traceback, uuid

TALLY = os.path.abspath(os.environ.get("TALLY", "./tally"))
CONTROL = os.environ.get("CONTROL") == "1"
PORT = {"a": 7401, "b": 7402, "c": 7403, "l": 7411}
NO_DATE = -62135596800000


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def new_id():
    raw = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    raw[6], raw[8] = raw[6] & 15 | 0x70, raw[8] & 63 | 0x80
    return str(uuid.UUID(bytes=bytes(raw)))


def b64(raw):
    return base64.b64encode(raw).decode()


def text(value):
    """A text as spec/ledger-formats.md encodes it."""
    raw = value if isinstance(value, bytes) else value.encode()
    return struct.pack(">I", len(raw)) + raw


def legs(transfers):
    return b"\x02\x03" + struct.pack(">I", len(transfers)) + b"".join(struct.pack(">QQqI", *leg, 0) for leg in transfers)


class Api:
    """One connection to a node's JSON API, with the credential in a folder."""

    def __init__(self, folder, port, timeout=30):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(os.path.join(folder if "/" in folder else "bank/users/" + folder, "credential.pem"))
        self.link = http.client.HTTPSConnection("127.0.0.1", PORT.get(port, port), context=context, timeout=timeout)

    def call(self, method, **request):
        """Gives the HTTP status, which is 0 if the connection failed, and the answer."""
        try:
            self.link.request("POST", "/tally.v1." + method, json.dumps(request), {"Content-Type": "application/json"})
            response = self.link.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as failure:
            self.link.close()
            return 0, {"message": repr(failure)}
        try:
            return response.status, json.loads(body)
        except ValueError:
            return response.status, {"message": body[:300].decode(errors="replace")}

    def execute(self, **command):
        return self.call("LedgerService/Execute", id=new_id(), **command)

    def submit(self, data, memo=b""):
        return self.call("LogService/Submit", command={"id": new_id(), "data": b64(data), "attachment": b64(memo)})


class Cluster:
    """Three voters with their notaries, and perhaps the learner l. The issuer is admin."""

    def __init__(self):
        self.processes = {}

    def env(self, user):
        folder = user if "/" in user else "bank/users/" + user
        return dict(os.environ, TALLY_CONNECTION=os.path.abspath(folder), HOME=os.getcwd(), XDG_CONFIG_HOME=os.getcwd())

    def run(self, user, *args, timeout=120):
        done = subprocess.run([TALLY, *map(str, args)], capture_output=True, timeout=timeout, env=self.env(user), stdin=subprocess.DEVNULL)
        done.out, done.err = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
        return done

    def must(self, user, *args, code=0):
        done = self.run(user, *args)
        if done.returncode != code:
            raise RuntimeError(f"tally {args} exits {done.returncode}: {(done.out + done.err)[-1500:]}")
        return done.out

    def show(self, user, *args, **options):
        done = self.run(user, *args, **options)
        say(f"{user}$ tally {' '.join(map(str, args))[:300]}\n{(done.out + done.err)[-1500:]}  -> exit {done.returncode}")
        return done

    def balance(self, account):
        return int(Api("admin", "a").call("LedgerService/GetBalance", account=account, freshness={"barrier": True})[1]["account"]["balance"])

    def spawn(self, name, command, user="admin"):
        log = open(name + ".log", "a")
        self.processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env(user))
        return self.processes[name]

    def start(self, name):
        role = "notary" if "notary" in name else "learner" if name == "l" else "voter"
        self.spawn(name, [TALLY, role, "--config", "bank/nodes/" + name])

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait(30)

    def megabytes(self, name):
        """The memory that a process has taken, without the pages of files."""
        with open(f"/proc/{self.processes[name].pid}/status") as status:
            return sum(int(line.split()[1]) for line in status if line.startswith("RssAnon")) // 1024

    def found(self, clients, learner=False, settings=None):
        self.must("admin", "init", "bank", "--client=" + clients, *(["--learner=l=127.0.0.1:7411"] if learner else []),
                  *(f"--voter={n}=127.0.0.1:{PORT[n]}" for n in "abc"), *(f"--notary={n}=127.0.0.1:{PORT[n] + 20}" for n in "abc"))
        for name in os.listdir("bank/nodes"):
            if settings and "notary" not in name:
                with open(f"bank/nodes/{name}/node.json", "r+") as file:
                    merged = json.load(file) | settings
                    file.seek(0), file.truncate(), json.dump(merged, file)
            self.start(name)
        self.must("admin", "status", "--wait", "--timeout", "90s")

    def issue(self, name, role):
        self.must("admin", "credentials", "issue", name, "--role", role, "--dir", "bank")


def main(test):
    """test gets a Cluster, and returns what is wrong, or nothing."""
    if not os.environ.get("ACCESS_INSIDE"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], dict(os.environ, ACCESS_INSIDE="1", TALLY=TALLY))
    folder, cluster, code = tempfile.mkdtemp(prefix="access-"), Cluster(), 2
    cluster.checkout = os.getcwd()
    threading.excepthook = lambda failure: say(f"A caller's thread has ended: {failure.exc_value!r}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        os.chdir(folder)
        wrong = test(cluster)
        say("BUG: " + wrong if wrong else "The product is right.")
        code = 1 if wrong else 0
    except Exception:
        say("It could not be set up:\n" + traceback.format_exc().replace("Traceback (most recent call last)", "Stack"))
    finally:
        for name in cluster.processes:
            cluster.kill(name)
        os.chdir("/")
        shutil.rmtree(folder, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)


def take(link, size):
    data = b""
    while len(data) < size:
        more = link.recv(size - len(data))
        if not more:
            raise EOFError
        data += more
    return data


def take_frame(link, head=4):
    """One message, with the length before it. A greeting has a head of two bytes."""
    length = take(link, head)
    return length + take(link, int.from_bytes(length, "big"))


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def field(number, raw):
    """A field of bytes in a protobuf message."""
    return bytes([number << 3 | 2]) + varint(len(raw)) + raw


def dial(credential, port, protocol):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credential)
    context.set_alpn_protocols([protocol])
    return context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=90))


def greet(user, voter, protocol):
    """A connection in the clients' framing."""
    web = Api(user, voter).link
    web.request("GET", "/readyz")
    cluster_id = web.getresponse().headers["Tally-Cluster"].encode()
    link = dial(f"bank/users/{user}/credential.pem", PORT[voter], protocol)
    link.sendall(len(cluster_id).to_bytes(2, "big") + cluster_id)
    take_frame(link, 2)
    return link


def two_payers(cluster):
    """Alice has the accounts 100 and 101. Bob has 200 and 201, and has booked references of 62 lengths: 01, 001 and so on."""
    cluster.found("alice,bob")
    cluster.must("admin", "open", 1, "--issuing")
    cluster.must("admin", "open", 100, "--count", 2, "--owner", "alice", "--amount", 10**6, "--from", 1)
    cluster.must("admin", "open", 200, "--count", 2, "--owner", "bob", "--amount", 10**6, "--from", 1)
    bob = Api("bob", "a")
    for length in range(2, 64):
        if bob.execute(transfer={"from": 200, "to": 201, "amount": 1}, reference={"text": "1".zfill(length)})[1]["code"] != "ok":
            raise RuntimeError("bob's payment was refused")


def judge_transfers(cluster, until):
    """Alice pays until a time. It says what is wrong if most of her transfers fail or take over 2 s."""
    times, began = [], time.time()
    while time.time() < until:
        sent = time.time()
        code = cluster.run("alice", "transfer", 100, 101, 1, "--minor-units", "--reference", f"INV-{len(times)}").returncode
        times.append((round(time.time() - sent, 2), code))
        time.sleep(0.2)
    say(f"Alice's first transfers, in seconds and with their exit codes: {times[:12]}")
    if sum(seconds > 2 or code != 0 for seconds, code in times) * 2 > len(times):
        return f"alice could send {len(times)} transfers in {time.time() - began:.0f} s, and {sum(code != 0 for _, code in times)} of them failed"


TRUE, FALSE = 100_000_007, 120_000_007
