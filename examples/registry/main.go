// Registry is an example of a state machine of one's own: a record of who holds each asset.
// It uses only Tally's public packages, and docs/state-machines.md walks through it.
//
//	registry serve NODE          run the voter, notary or learner in a node's folder
//	registry give USER ASSET TO  register an asset or hand it on, as the user in a folder
//	registry holder USER ASSET   say who holds an asset
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"tally/client"
	"tally/server"
	"tally/verify"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "registry:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	switch {
	case len(args) == 2 && args[0] == "serve":
		settings, err := server.ReadSettings(args[1])
		if err != nil {
			return err
		}
		return server.Run(ctx, server.Config{Settings: settings, MachineName: "registry", Machine: NewRegistry})
	case len(args) == 4 && args[0] == "give":
		return asUser(ctx, args[1], func(ctx context.Context, c *client.Client) error {
			return give(ctx, c, Command{Asset: args[2], To: verify.Owner(args[3])}) // A machine sees no name with a +.
		})
	case len(args) == 3 && args[0] == "holder":
		return asUser(ctx, args[1], func(ctx context.Context, c *client.Client) error {
			answer, err := c.Query(ctx, []byte(args[2]), client.Freshness{Barrier: true})
			if err == nil {
				fmt.Printf("%q\n", answer.Data)
			}
			return err
		})
	}
	return errors.New("usage: registry serve NODE | give USER ASSET TO | holder USER ASSET")
}

func asUser(ctx context.Context, dir string, do func(context.Context, *client.Client) error) error {
	trust, err := client.LoadTrust(filepath.Join(dir, "genesis.json"))
	if err != nil {
		return err
	}
	credentials, err := client.LoadCredentials(filepath.Join(dir, "credential.pem"), filepath.Join(dir, "ca.pem"))
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Trust: trust, Credentials: credentials})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return do(ctx, c)
}

// give prints the result only once two voters agree on it. A refusal is saved like any result, so Submit gives no error for it.
func give(ctx context.Context, c *client.Client, command Command) error {
	data, err := json.Marshal(command)
	if err != nil {
		return err
	}
	receipt, err := c.Submit(ctx, client.Command{ID: client.NewID(), Data: data, Confirm: true})
	if err != nil {
		return err
	}
	if string(receipt.Result) != accepted {
		return fmt.Errorf("refused: %s", receipt.Result)
	}
	fmt.Println(accepted)
	return nil
}
