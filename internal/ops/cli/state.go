package cli

import (
	"context"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/net/tcp"
	"tally/internal/node"
	"tally/internal/node/config"
	"tally/internal/node/datafolder"
	"tally/ledger"
	"tally/machine"
)

// Program is the state machine that a build of the command line runs and replays.
type Program struct {
	MachineName string
	Machine     machine.Factory
	Network     tcp.Network // for nodes, connection settings and join; nil means the host's

	ServeOutdated bool // as in api.Config
}

var ledgerProgram = Program{MachineName: ledger.Name, Machine: ledger.Factory}

func (a *app) stateCommand() *cobra.Command {
	var path, from, data string
	adopt := &cobra.Command{
		Use:   "adopt --config NODE --from HOST:PORT",
		Short: "Give a stopped node the state of a running one",
		Long: `Use this when no replay of the log gives the right state, because the state machine was not deterministic.
Run it on the stopped node's host. The node keeps its log, and takes the other's state and results.

Choose one healthy node, keep it running, and give its state to each of the others in turn.`,
		Example: "  tally state adopt --config bank/nodes/b --from a.example:7400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.CheckAddress(from); err != nil {
				return usageError("--from: %v", err)
			}
			settings, err := config.ReadNode(path)
			if err != nil {
				return err
			}
			usual := settings.Data
			if data != "" {
				settings.Data = data
			} else if err := datafolder.CheckNotLeft(usual); err != nil {
				return err
			}
			if err := datafolder.CheckOwner(usual, settings, false); err != nil {
				return err
			}
			state, err := node.AdoptState(command.Context(), settings, from)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"index": state.Size, "state_hash": state.Hash()}, func(w io.Writer) {
				fmt.Fprintf(w, "The node has the state at index %d, with hash %v. Start it.\n", state.Size, state.Hash())
			})
		},
	}
	adopt.Flags().StringVar(&path, "config", "", "the stopped node's folder, or its node.json")
	adopt.Flags().StringVar(&from, "from", "", "the `HOST:PORT` of the node whose state is right")
	adopt.Flags().StringVar(&data, "data", "", "the data folder, if the node is run with that flag")
	_ = adopt.MarkFlagRequired("config")
	_ = adopt.MarkFlagRequired("from")
	return parent("state", "Mend a node's state", adopt)
}

func (a *app) queryCommand() *cobra.Command {
	var f readFlags
	var file string
	command := f.add(&cobra.Command{
		Use:   "query [TEXT]",
		Short: "Ask any state machine a question in its own terms",
		Long: `Give bytes to the state machine's Query, and print its answer. Two voters must give the same answer at one index.
An answer that is not text is printed in hex. With --json it is also there in base64.`,
		Example: `  tally query bond-17
  tally query --file query.bin --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			var query []byte
			switch {
			case (file != "") == (len(args) == 1):
				return usageError("give either TEXT or --file")
			case f.node != "" && !f.unproved:
				return usageError("one node cannot prove the answer to a query: leave out --node, or add --unproved")
			case file == "":
				query = []byte(args[0])
			default:
				if query, err = a.readPayload(file); err != nil {
					return err
				}
			}
			return a.read(command, &f, func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
				answer, err := r.Query(ctx, query, fresh)
				if err != nil {
					return err
				}
				return a.printAnswer(answer)
			})
		},
	})
	command.Flags().StringVar(&file, "file", "", "take the query from this `file`, or from standard input if it is -")
	return command
}

func (a *app) printAnswer(answer client.Answer) error {
	value, text := map[string]any{"answer": answer.Data, "verified": answer.Verified}, fmt.Sprintf("%x", answer.Data)
	if utf8.Valid(answer.Data) {
		value["text"], text = string(answer.Data), plainLines(string(answer.Data))
	}
	return a.print(value, func(w io.Writer) {
		fmt.Fprintln(w, text)
		writeVerified(w, answer.Verified)
	})
}
