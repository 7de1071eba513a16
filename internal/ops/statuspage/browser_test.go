package statuspage_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/ops/cli"
	"tally/internal/ops/operator"
	"tally/internal/ops/statuspage"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

var screenshots = flag.String("screenshots", "", "a folder to save screenshots in")

// tab is a page in a real Chromium that can reach nothing but the loopback address.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, link string) tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testprogram.Find(t, "chromium")), chromedp.WindowSize(1400, 1000), chromedp.DisableGPU, chromedp.WSURLReadTimeout(testcluster.Patience),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stop := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	page := tab{t, ctx}
	page.do(chromedp.Navigate(link))
	return page
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// await waits until a JavaScript expression is true. It may use text(selector) and count(selector).
func (p tab) await(expression string) {
	p.t.Helper()
	const helpers = `const text = (s) => document.querySelector(s)?.innerText ?? '', count = (s) => document.querySelectorAll(s).length;`
	for deadline := time.Now().Add(testcluster.Patience); ; time.Sleep(50 * time.Millisecond) {
		ok, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("{"+helpers+"Boolean("+expression+")}"))
		if ok {
			return
		}
		if time.Now().After(deadline) {
			body, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			p.t.Fatalf("never true: %s (%v)\n%s", expression, err, body)
		}
	}
}

func (p tab) shoot(name string) {
	p.t.Helper()
	if *screenshots == "" {
		return
	}
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err := errors.Join(err, os.WriteFile(filepath.Join(*screenshots, name+".png"), image, 0o644)); err != nil {
		p.t.Fatal(err)
	}
}

func TestThePageFollowsARealCluster(t *testing.T) {
	testprogram.Find(t, "chromium")
	c := testcluster.Start(t, testcluster.Options{Learners: 3})
	output, stdout := io.Pipe()
	go func() {
		cli.Main(t.Context(), []string{"status", "--web", "--json", "--connection", c.UserDir("admin")}, nil, stdout, stdout)
		_ = stdout.Close()
	}()
	var printed struct{ Page string }
	if err := json.NewDecoder(output).Decode(&printed); err != nil {
		t.Fatal(err)
	}
	user := c.Client("admin")
	go func() {
		for t.Context().Err() == nil {
			_, _ = user.Submit(t.Context(), client.Command{ID: client.NewID(), Opaque: true})
			time.Sleep(5 * time.Millisecond)
		}
	}()

	page := open(t, printed.Page)
	page.await(`text('#figures').includes('3 of 3') && count('#graph .node') == 6 && document.querySelector('#graph').textContent.includes('stripe 3')`)
	page.await(`/L/.test(document.querySelector('#rate path').getAttribute('d')) && /L/.test(document.querySelector('#latency .p99').getAttribute('d'))`)
	page.await(`location.hash == '' && performance.getEntriesByType('resource').every((r) => r.name.startsWith(location.origin))`)
	page.shoot("healthy")

	c.Voters[2].Kill()
	page.await(`text('#voters').includes('unreachable') && text('#alarms').includes('What to do')`)
	page.shoot("voter-down")
	c.Voters[2].LoseMark()
	c.Voters[2].Start()
	page.do(chromedp.Reload())
	page.await(`text('#memberships').includes('readmitted')`)
	page.shoot("readmitted")
}

const markup = `<img src=x onerror="document.title='run'">`

// herd is a made-up cluster in which each relay feeds twenty of its stripe, and those below three of them lag.
func herd(learners int, survey uint64) operator.Cluster {
	c := operator.Cluster{Leader: "a", Epoch: 1, VerifiedIndex: 40_000 * survey, Unseated: []operator.Node{}}
	var nodes []operator.Node
	first, second := &tallyv1.Membership{}, &tallyv1.Membership{Epoch: 1, Start: 70_000}
	for _, seat := range []string{"a", "b", "c"} {
		nodes = append(nodes, operator.Node{
			Name: seat, Seat: seat, Address: seat + ".example:7400", State: operator.Voting, VerifiedIndex: c.VerifiedIndex, StalenessMS: 14,
			Status: &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{CommitLatency: &tallyv1.Histogram{
				BoundsMs: []float64{10, 15, 25}, Counts: []uint64{0, 12_000 * survey, 300 * survey, 0},
			}}},
		})
		first.Seats = append(first.Seats, &tallyv1.Seat{Name: seat, Identity: strings.Replace(seat, "c", markup, 1)})
		second.Seats = append(second.Seats, &tallyv1.Seat{Name: seat, Identity: seat})
	}
	for i := range learners {
		parent := nodes[0]
		if rank := i / 20; rank > 0 {
			parent = nodes[3+(rank-1)/20*20+i%20]
		}
		n := operator.Node{Name: fmt.Sprintf("learner-%d", i), Address: fmt.Sprintf("l%d.example:7400", i), State: operator.Serving, Parent: parent.Name}
		n.Standing, n.Stripe = operator.Relay, i%20+1
		n.StalenessMS = parent.StalenessMS + 12 + map[int]int64{14: 900, 27: 4000, 95: 30_000}[i]
		if n.Behind = uint64(n.StalenessMS) * 40; i%400 == 399 {
			n.State, n.Standing, n.Stripe = operator.Unreachable, "away", 0
		}
		nodes = append(nodes, n)
		if n.StalenessMS > 2000 {
			c.Alarms = append(c.Alarms, operator.Alarm{Node: n.Name, Code: "stale", Detail: "its feed is slow " + markup, Action: "Check its parent."})
		}
	}
	c.Voters, c.Learners, c.Memberships = nodes[:3], nodes[3:], []*tallyv1.Membership{first, second}
	// Two that name each other as parent, and one whose name could pass for markup or another name.
	c.Learners[learners-1].Parent, c.Learners[learners-2].Parent = c.Learners[learners-2].Name, c.Learners[learners-1].Name
	c.Learners[learners-3].Name, c.Learners[learners-3].State = "\u202e"+markup, operator.Waiting
	return c
}

func TestAThousandLearners(t *testing.T) {
	var surveys atomic.Uint64
	var failing atomic.Bool
	link, err := statuspage.Serve(t.Context(), 0, func(context.Context) (operator.Cluster, error) {
		if failing.Load() {
			return operator.Cluster{}, errors.New("no node could be reached")
		}
		return herd(1000, surveys.Add(1)), nil
	})
	if err != nil {
		t.Fatal(err)
	}
	page := open(t, link[:strings.Index(link, "#")])
	page.await(`text('#trouble').includes('Open the whole link') && document.querySelector('main').hidden`)
	if surveys.Load() != 0 {
		t.Fatal("a page without the token surveyed the cluster")
	}

	page.do(chromedp.Navigate(link))
	page.await(`count('#graph .node') == 1003 && count('#graph .node.late') > 0 && count('#graph .node.silent') == 2 && count('#learners tr') == 21`)
	page.await(`count('#alarms li') == 1 && /L/.test(document.querySelector('#latency .p99').getAttribute('d'))`)
	page.await(`['#alarms', '#memberships', '#learners'].every((s) => text(s).includes('<img')) && text('#learners').includes('\\u{202e}')`)
	page.await(`count('img') == 0 && document.title == 'Tally status'`)
	page.shoot("thousand")

	page.do(chromedp.SendKeys("#search", "learner-777"))
	page.await(`count('#learners tr') == 2 && text('#chosen').includes('a → learner-17 → learner-37 → learner-777') && count('#graph line.chosen') == 3`)
	page.shoot("search")
	page.do(chromedp.EmulateViewport(400, 800))
	page.await(`document.documentElement.scrollWidth <= 400`)
	page.shoot("phone")

	failing.Store(true)
	page.await(`text('#trouble').includes('no node could be reached') && text('#verdict') == 'No current data'`)
}
