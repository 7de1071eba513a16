"""Shared by the learners scripts. Start them as root from the root of a checkout, with the program in $TALLY.

Exit code: 0 the product is right, 1 the bug shows, 2 the scenario could not be set up. CONTROL=1 leaves the trigger out.
LOGS=FOLDER keeps the nodes' logs. The load and the proxy are one small program on the public Go client, built from the checkout.
"""
import http.client, json, os, shutil, signal, ssl, subprocess, sys, tempfile, threading, time, traceback

CONTROL = os.environ.get("CONTROL") == "1"
CPUS = sorted(os.sched_getaffinity(0))
children, began = [], time.time()

RIG = r'''
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tally/client"
	"tally/ledger"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

var (
	proxy    = flag.String("proxy", "", "be a SOCKS5 proxy at this address")
	rate     = flag.Float64("rate", 1000, "transfers a second")
	size     = flag.Int("size", 200, "bytes of each memo")
	accounts = flag.Uint64("accounts", 1000, "")
	length   = flag.Duration("for", 10*time.Second, "")
	node     = flag.String("node", "", "the learner to read from")
	plain    = flag.Float64("plain", 0, "reads a second that ask for no freshness")
	own      = flag.Float64("own", 0, "reads a second that wait for the newest receipt")
)

func main() {
	if flag.Parse(); *proxy != "" {
		serveProxy()
	}
	load()
}

// serveProxy delays what its caller downloads. Each line of its input sets the delay, and a negative one holds everything.
func serveProxy() {
	var delay atomic.Int64
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			delay.Store(int64(must(time.ParseDuration(lines.Text()))))
		}
		os.Exit(0)
	}()
	for listener := must(net.Listen("tcp", *proxy)); ; {
		near := must(listener.Accept())
		go func() {
			defer near.Close()
			read := func(n int) []byte { b := make([]byte, n); io.ReadFull(near, b); return b }
			read(int(read(2)[1]))
			near.Write([]byte{5, 0})
			var host string
			if read(4)[3] == 1 {
				host = net.IP(read(4)).String()
			} else {
				host = string(read(int(read(1)[0])))
			}
			far, err := net.Dial("tcp", fmt.Sprint(host, ":", binary.BigEndian.Uint16(read(2))))
			if err != nil {
				return
			}
			defer far.Close()
			near.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
			go func() { io.Copy(far, near); far.Close() }()
			type piece struct {
				at   time.Time
				data []byte
			}
			pieces := make(chan piece, 16384)
			go func() {
				defer close(pieces)
				for b := make([]byte, 64<<10); ; {
					n, err := far.Read(b)
					if pieces <- (piece{time.Now(), append([]byte(nil), b[:n]...)}); err != nil {
						return
					}
				}
			}()
			for p := range pieces {
				for d := delay.Load(); d < 0 || time.Since(p.at) < time.Duration(d); d = delay.Load() {
					time.Sleep(2 * time.Millisecond)
				}
				near.Write(p.data)
			}
		}()
	}
}

// second is what load prints each second.
type second struct {
	At               float64
	Saved, Failed    int
	Receipted, Shown uint64 // the newest receipt's index, and the largest verified index of the watcher's answers
	Answered         map[string]int
	Errors           map[string]int
}

func pace(perSecond float64, do func()) {
	for start, done := time.Now(), 0; time.Since(start) < *length; time.Sleep(time.Millisecond) {
		due := int(time.Since(start).Seconds() * perSecond)
		for done = max(done, due-int(perSecond)-1); done < due; done++ {
			do()
		}
	}
}

func load() {
	const user = "bank/users/admin/"
	config := client.Config{Trust: must(client.LoadTrust(user + "genesis.json")), Credentials: must(client.LoadCredentials(user+"credential.pem", user+"ca.pem"))}
	writer := must(client.New(config))
	var mu sync.Mutex
	var receipted, shown atomic.Uint64
	now := second{Answered: map[string]int{}, Errors: map[string]int{}}
	go func() {
		for range time.Tick(time.Second) {
			mu.Lock()
			s := now
			now = second{Answered: map[string]int{}, Errors: map[string]int{}}
			mu.Unlock()
			s.At, s.Receipted, s.Shown = float64(time.Now().UnixMilli())/1000, receipted.Load(), shown.Load()
			json.NewEncoder(os.Stdout).Encode(s)
		}
	}()
	account := func() uint64 { return 2 + rand.Uint64N(*accounts) }
	if *node != "" {
		config.Nodes, config.Alone = strings.Split(*node, ","), true
		reader, digits := must(client.NewReader(config)), regexp.MustCompile(`[0-9][0-9.]*m?`)
		read := func(kind string, least uint64) (uint64, bool) {
			ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
			defer cancel()
			b, err := reader.Balance(ctx, account(), client.Freshness{MinIndex: least})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				now.Errors[kind+": "+digits.ReplaceAllString(err.Error(), "N")]++
			} else {
				now.Answered[kind]++
			}
			return b.Verified.Index, err == nil
		}
		go func() { // The watcher asks for anything newer than its last answer, as the lab's does.
			for ; ; time.Sleep(20 * time.Millisecond) {
				if index, ok := read("watch", shown.Load()+1); ok {
					shown.Store(index)
				}
			}
		}()
		go pace(*plain, func() { go read("plain", 0) })
		go pace(*own, func() { go read("own", receipted.Load()+1) })
	}
	memo := make([]byte, *size)
	var ctx context.Context
	var made time.Time
	pace(*rate, func() {
		if time.Since(made) > 100*time.Millisecond {
			var cancel func()
			ctx, cancel = context.WithTimeout(context.Background(), 30*time.Second)
			_, made = cancel, time.Now()
		}
		count := func(r client.Receipt, err error) {
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				now.Failed++
				return
			}
			now.Saved++
			receipted.Store(max(receipted.Load(), r.Index))
		}
		from, to := account(), account()
		if err := writer.SubmitAsync(ctx, client.NewCommand(ledger.Transfer{From: from, To: to, Amount: 1}.Encode(), memo), count); err != nil {
			count(client.Receipt{}, err)
		}
	})
	time.Sleep(1100 * time.Millisecond)
}
'''


def say(*words):
    print("%6.1f" % (time.time() - began), *words, flush=True)


def main(scenario, seconds=240):
    """Runs the scenario in namespaces and a folder of its own. The scenario returns whether the bug showed."""
    if "LEARNERS_DIR" in os.environ:
        inside(scenario, seconds)
    folder, code = tempfile.mkdtemp(prefix="learners-"), 2
    try:
        with open(folder + "/rig.go", "w") as source:
            source.write(RIG)
        subprocess.run(["go", "build", "-o", folder + "/rig", folder + "/rig.go"], check=True)
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        env.update(LEARNERS_DIR=folder, TALLY=os.path.abspath(os.environ["TALLY"]), XDG_CONFIG_HOME=folder,
                   TALLY_CONNECTION=folder + "/bank/users/admin", AWS_EC2_METADATA_DISABLED="true")
        if "LOGS" in env:
            env["LOGS"] = os.path.abspath(env["LOGS"])
        code = subprocess.run(["unshare", "-mn", sys.executable, "-B", os.path.abspath(sys.argv[0]), *sys.argv[1:]], env=env).returncode
    except Exception:
        traceback.print_exc()
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code if code in (0, 1) else 2)


def inside(scenario, seconds):
    def late(*_):
        raise SystemExit("out of time")
    signal.signal(signal.SIGALRM, late)
    signal.signal(signal.SIGTERM, late)
    signal.alarm(seconds)
    try:
        sh("ip link set lo up; mount -t tmpfs tmpfs /dev/shm")
        os.chdir(os.environ["LEARNERS_DIR"])
        sh("mkdir bank; mount -t tmpfs -o size=8g tmpfs bank")  # Other users of the machine's disk must not decide the outcome.
        code = 1 if scenario() else 0
    except BaseException:
        traceback.print_exc()
        code = 2
    signal.alarm(0)
    for child in children:
        child.kill()
    for child in children:
        child.wait()
    print(["right behaviour", "THE BUG SHOWED", "could not be set up"][code], flush=True)
    os._exit(code)


def sh(line, stdin=None):
    return subprocess.run(["sh", "-ec", line], check=True, text=True, input=stdin, stdout=subprocess.PIPE).stdout


def need(holds, what):
    if not holds:
        raise RuntimeError(what)
    return holds


def spawn(argv, cpus=None, stdin=subprocess.DEVNULL, **options):
    under = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
    children.append(subprocess.Popen([str(a) for a in [*under, *argv]], stdin=stdin, **options))
    return children[-1]


def tally(*args, timeout=150):
    done = subprocess.run([os.environ["TALLY"], *map(str, args)], capture_output=True, text=True, timeout=timeout)
    done.text = " ".join((done.stdout + done.stderr).split())
    return done


def must(*args):
    done = tally(*args)
    need(done.returncode == 0, "tally %s: exit %d: %s" % (args[:4], done.returncode, done.text[-1500:]))
    return done.stdout


def until(condition, seconds, step=0.2):
    end = time.time() + seconds
    while not (got := condition()) and time.time() < end:
        time.sleep(step)
    return got


class Cluster:
    """Voters a, b and c with their notaries, and the learners l0, l1 and so on."""

    def __init__(self, learners=1, init=(), cpus=None, flags=None):
        self.nodes, self.cpus, self.flags, self.logs = {}, cpus or {}, flags or {}, os.environ.get("LOGS", ".")
        self.under = {}  # by name, a command to start the node with
        os.makedirs(self.logs, exist_ok=True)
        self.learners = ["l%d" % i for i in range(learners)]
        self.role = {**{n: "voter" for n in "abc"}, **{n: "learner" for n in self.learners}}
        self.address = {n: "127.0.0.1:%d" % (7401 + i) for i, n in enumerate(self.role)}
        must("init", "bank", *init, *("--%s=%s=%s" % (r, n, self.address[n]) for n, r in self.role.items()),
             *("--notary=%s=127.0.0.%d:7300" % (n, 2 + i) for i, n in enumerate("abc")))
        self.role.update({n + "-notary": "notary" for n in "abc"})
        self.tls = ssl.create_default_context(cafile="bank/ca-certs.pem")
        self.tls.load_cert_chain("bank/users/admin/credential.pem")

    def begin(self, accounts=1000):
        self.start(*self.role)
        must("status", "--wait", "--timeout", "90s")
        must("open", 1, "--issuing")
        for first in range(0, accounts, 100000):
            must("open", 2 + first, "--count", min(100000, accounts - first), "--amount", 1000000, "--from", 1)
        return self

    def data(self, name):
        return "bank/nodes/%s/data" % name

    def start(self, *names):
        for n in names:
            with open("%s/%s.log" % (self.logs, n), "a") as log:
                flags = [*self.flags.get(self.role[n], ()), *self.flags.get(n, ())]
                self.nodes[n] = spawn([*self.under.get(n, ()), os.environ["TALLY"], self.role[n], "--config", os.path.abspath("bank/nodes/" + n), *flags],
                                      self.cpus.get(n) or self.cpus.get(self.role[n]), stdout=log, stderr=log)

    def send(self, number, *names):
        for name in names:
            self.nodes[name].send_signal(number)

    def kill(self, *names, how=signal.SIGKILL):
        self.send(how, *names)
        for name in names:
            self.nodes[name].wait(60)

    def log(self, name):
        return open("%s/%s.log" % (self.logs, name), errors="replace").read()

    def ask(self, name, path, body=None, timeout=8):
        host, port = self.address[name].split(":")
        link = http.client.HTTPSConnection(host, int(port), context=self.tls, timeout=timeout)
        try:
            link.request("POST" if body else "GET", path, body, {"Content-Type": "application/json"})
            answer = link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"code": "no answer", "message": repr(error)})
        finally:
            link.close()

    def call(self, name, method, **request):
        """One call of the JSON API. A failure has a code and a message."""
        return json.loads(self.ask(name, "/tally.v1." + method, json.dumps(request))[1])

    def balance(self, name, account=2, **request):
        return self.call(name, "LedgerService/GetBalance", account=account, **request)

    def metrics(self, name):
        status, text = self.ask(name, "/metrics", timeout=3)
        return {k: float(v) for k, v in (l.rsplit(" ", 1) for l in text.splitlines() if l[0] != "#")} if status == 200 else {}

    def size(self, name):
        """The entries that a node has verified and applied, whether or not it shows them."""
        return int(self.metrics(name).get("tally_verified_entries_total", 0))

    def alarms(self, name):
        return [k.split('"')[1] for k, v in self.metrics(name).items() if k.startswith("tally_alarm{") and v]


def index(answer):
    return int(answer.get("verified", {}).get("index", 0))


class Load:
    """An open-loop load of transfers, and perhaps of reads. It reports each second, and stops by itself."""

    def __init__(self, seconds, cpus=None, **flags):
        self.seconds = []
        self.process = spawn(["./rig", "-for=%ds" % seconds, *("-%s=%s" % item for item in flags.items())], cpus, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=lambda: [self.seconds.append(json.loads(line)) for line in self.process.stdout], daemon=True).start()

    def last(self, field):
        return self.seconds[-1][field] if self.seconds else 0
