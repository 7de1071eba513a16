// Crowd holds thousands of clients on a running cluster, and prints a line a second on what they met and cost.
// Its arguments are clients' folders. Several may run side by side, to pass one process's limit on open files. See journal/crowds.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/testing/lab/process"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	size := flag.Int("clients", 100, "how many clients for each folder")
	rate := flag.Float64("rate", 0, "commands of 1 KB a second, from clients drawn at random")
	seconds := flag.Int("seconds", 30, "how long to run")
	profile := flag.String("profile", "", "a file for a CPU profile")
	flag.Parse()
	if *profile != "" {
		file, err := os.Create(*profile)
		if err != nil {
			return err
		}
		_ = pprof.StartCPUProfile(file) // It fails only if one is running.
		defer pprof.StopCPUProfile()
	}
	var c crowd
	for _, folder := range flag.Args() {
		clients, err := connect(folder, *size)
		if err != nil {
			return err
		}
		c.clients = append(c.clients, clients...)
	}
	go c.offer(*rate)
	for range *seconds {
		wait.Tick(context.Background(), time.Second)
		c.report()
	}
	return nil
}

func connect(folder string, count int) ([]*client.Client, error) {
	trust, err := client.LoadTrust(filepath.Join(folder, "genesis.json"))
	if err != nil {
		return nil, err
	}
	credentials, err := client.LoadCredentials(filepath.Join(folder, "credential.pem"), filepath.Join(folder, "ca.pem"))
	clients := make([]*client.Client, count)
	for i := 0; i < count && err == nil; i++ {
		clients[i], err = client.New(client.Config{Trust: trust, Credentials: credentials})
	}
	return clients, err
}

type crowd struct {
	clients []*client.Client
	cpu     float64
	copies  uint64

	mu     sync.Mutex
	took   []time.Duration
	failed int
}

// offer times each command from when it was due, so that the crowd's own lag counts.
func (c *crowd) offer(rate float64) {
	data := make([]byte, 1000)
	for next := time.Now(); rate > 0; next = next.Add(time.Duration(float64(time.Second) / rate)) {
		time.Sleep(time.Until(next))
		due := next
		done := func(_ client.Receipt, err error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if err != nil {
				c.failed++
			} else {
				c.took = append(c.took, time.Since(due))
			}
		}
		from := c.clients[rand.N(len(c.clients))] //nolint:gosec // only spreads the load
		if err := from.SubmitAsync(context.Background(), client.Command{ID: client.NewID(), Opaque: true, Data: data}, done); err != nil {
			done(client.Receipt{}, err)
		}
	}
}

func (c *crowd) report() {
	c.mu.Lock()
	took, failed := append(c.took, 0), c.failed
	c.took, c.failed = nil, 0
	c.mu.Unlock()
	slices.Sort(took)
	connections, copies, cpu := 0, uint64(0), process.OwnUsage().CPUSeconds
	for _, each := range c.clients {
		s := each.Stats()
		connections, copies = connections+s.Connected, copies+s.Hedged+s.Resent
	}
	at := func(percent int) int64 { return took[(len(took)-1)*percent/100].Milliseconds() }
	fmt.Printf("%s connections %d saved %d failed %d copies %d p50/p99/max %d/%d/%d ms cpu %.2f\n",
		time.Now().Format(time.TimeOnly), connections, len(took)-1, failed, copies-c.copies, at(50), at(99), at(100), cpu-c.cpu)
	c.cpu, c.copies = cpu, copies
}
