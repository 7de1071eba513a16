package cli

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/readin"
	"tally/ledger"
	"tally/verify"
)

// settleCommands are the ledger's commands beyond opening and paying.
func (a *app) settleCommands() []*cobra.Command {
	return []*cobra.Command{
		a.legsCommand(), a.holdCommand(), a.postCommand(), a.voidCommand(), a.mandateCommand(), a.returnCommand(),
		a.limitCommand(), a.freezeCommand("freeze", true), a.freezeCommand("unfreeze", false), a.closeCommand(), a.reserveCommand(), a.assetCommand(),
		a.approverCommand(), a.approvalsCommand(), a.approveCommand(), a.rejectCommand(), a.netCommand(), a.settleCommand(),
	}
}

func (a *app) holdCommand() *cobra.Command {
	var h ledger.Hold
	command := addPayeeFlag(a.ledgerCommand(&cobra.Command{
		Use:     "hold FROM TO AMOUNT",
		Short:   "Reserve funds for a transfer",
		Long:    "Reserve funds until the hold is posted, is voided or expires. Its --reference names it afterwards.",
		Example: "  tally hold 100 101 2.50 --for 72h --reference ORDER-9 --date 2027-01-05",
	}, cobra.ExactArgs(3), func(p *arguments) ledger.Command {
		h.From, h.To = p.number(0, "FROM"), p.number(1, "TO")
		h.Amount = p.amount(p.args[2], "AMOUNT", h.Asset, assetOfAccount(h.From))
		return h
	}), &h.Payee)
	daysVar(addAmountFlags(command, &h.Asset), &h.Timeout, "for", 0, "how long the funds stay reserved")
	_ = command.MarkFlagRequired("for")
	_ = command.MarkFlagRequired("reference")
	return command
}

// addHoldFlag returns what reads the argument HOLD. A hold from before version 4 of the ledger may have no name but
// its index, so a number needs a flag that says which it is. To guess could post another hold.
func addHoldFlag(command *cobra.Command) func(*arguments) ledger.HoldID {
	byReference := command.Flags().Bool("by-reference", false, "HOLD is the hold's reference, though it is a number")
	byIndex := command.Flags().Bool("by-index", false, "HOLD is the index of the entry that placed a hold before version 4 of the ledger")
	placer := command.Flags().String("placer", "", "the `name` that placed the hold under that reference (default yours)")
	command.MarkFlagsMutuallyExclusive("by-index", "by-reference")
	command.MarkFlagsMutuallyExclusive("by-index", "placer")
	return func(p *arguments) ledger.HoldID {
		switch word := p.args[0]; {
		case *byIndex:
			return ledger.HoldID{Index: p.number(0, "HOLD")}
		case word == "":
			p.err = usageError("HOLD is the hold's reference, and cannot be empty")
		case looksLikeIndex(word) && !*byReference && *placer == "":
			p.err = usageError("%s could be a reference or an index. If it is the hold's reference, add --by-reference. If it is an older hold's index, add --by-index", word)
		}
		return ledger.HoldID{Reference: p.args[0], Placer: cmp.Or(verify.Owner(*placer), *placer)} // "+x" must not pass for no placer.
	}
}

// addEndedHoldFlags is addHoldFlag for a post or a void.
func (a *app) addEndedHoldFlags(command *cobra.Command) func(*arguments) ledger.HoldID {
	var readIn verify.ClusterID
	addReadInFlag(command, &readIn)
	hold := addHoldFlag(command)
	return func(p *arguments) ledger.HoldID {
		id := hold(p)
		if id.Reference == "" && p.err == nil {
			p.readIn = readIn
			p.err = a.withReader("", func(r *client.Reader) error { // The client would refuse it too, but in the words of a program.
				if err := readin.CheckHold(r.Trust().History(), ledger.Void{Hold: id}.Encode(), readIn, "--read-in"); err != nil {
					return fmt.Errorf("%w: %w", client.ErrInvalid, err)
				}
				return nil
			})
		}
		return id
	}
}

// looksLikeIndex is false for a number with a leading zero, since no index is written so.
func looksLikeIndex(word string) bool {
	index, _ := strconv.ParseUint(word, 10, 64)
	return strconv.FormatUint(index, 10) == word
}

const onlyOldHolds = "An index names only a hold from before version 4 of the ledger, and ends none after tally upgrade finish. Give the hold's reference"

func (a *app) postCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "post HOLD AMOUNT",
		Short:   "Pay all or part of a hold, and free the rest",
		Example: "  tally post ORDER-9 2.00\n  tally post 4711 2.00 --by-reference",
	}
	hold := a.addEndedHoldFlags(command)
	var post ledger.Post
	return a.ledgerCommand(addAmountFlags(command, &post.Asset), cobra.ExactArgs(2), func(p *arguments) ledger.Command {
		post.Hold = hold(p)
		post.Amount = p.amount(p.args[1], "AMOUNT", post.Asset, assetOfHold(post.Hold))
		return post
	})
}

func (a *app) voidCommand() *cobra.Command {
	command := &cobra.Command{Use: "void HOLD", Short: "Free a hold without paying it", Example: "  tally void ORDER-9\n  tally void ORDER-9 --placer alice"}
	hold := a.addEndedHoldFlags(command)
	return a.ledgerCommand(command, cobra.ExactArgs(1), func(p *arguments) ledger.Command { return ledger.Void{Hold: hold(p)} })
}

func (a *app) mandateCommand() *cobra.Command {
	var m ledger.Mandate
	return addAmountFlags(a.ledgerCommand(&cobra.Command{
		Use:     "mandate ACCOUNT NAME LIMIT",
		Short:   "Let another name debit your account, up to a total",
		Long:    "Let NAME debit your account by up to LIMIT in all. It replaces that name's earlier mandate, and a LIMIT of 0 ends it.",
		Example: "  tally mandate 100 house 10000.00",
	}, cobra.ExactArgs(3), func(p *arguments) ledger.Command {
		m.Account, m.Name = p.number(0, "ACCOUNT"), p.args[1]
		m.Limit = p.amount(p.args[2], "LIMIT", m.Asset, assetOfAccount(m.Account))
		return m
	}), &m.Asset)
}

func (a *app) limitCommand() *cobra.Command {
	var l ledger.Limit
	return addAmountFlags(a.ledgerCommand(&cobra.Command{
		Use: "limit ACCOUNT CREDIT", Short: "Set how far an account may go negative (issuer)", Example: "  tally limit 100 500.00",
	}, cobra.ExactArgs(2), func(p *arguments) ledger.Command {
		l.Account = p.number(0, "ACCOUNT")
		l.Credit = p.amount(p.args[1], "CREDIT", l.Asset, assetOfAccount(l.Account))
		return l
	}), &l.Asset)
}

func (a *app) freezeCommand(verb string, frozen bool) *cobra.Command {
	short := "Let a frozen account pay and be paid again (issuer)"
	if frozen {
		short = "Stop an account from paying and being paid (issuer)"
	}
	return a.ledgerCommand(&cobra.Command{Use: verb + " ACCOUNT", Short: short, Example: "  tally " + verb + " 100"},
		cobra.ExactArgs(1), func(p *arguments) ledger.Command {
			return ledger.Freeze{Account: p.number(0, "ACCOUNT"), Frozen: frozen}
		})
}

func (a *app) closeCommand() *cobra.Command {
	return a.ledgerCommand(&cobra.Command{Use: "close ACCOUNT", Short: "Close an empty account for good (issuer)", Example: "  tally close 100"},
		cobra.ExactArgs(1), func(p *arguments) ledger.Command { return ledger.Close{Account: p.number(0, "ACCOUNT")} })
}

func (a *app) reserveCommand() *cobra.Command {
	var reserve ledger.Reserve
	command := a.ledgerCommand(&cobra.Command{
		Use:     "reserve FIRST LAST",
		Short:   "Keep a range of account numbers for one name (issuer)",
		Example: "  tally reserve 1000 1999 --owner alice\n  tally reserve 1000 1999 --release",
	}, cobra.ExactArgs(2), func(p *arguments) ledger.Command {
		reserve.First, reserve.Last = p.number(0, "FIRST"), p.number(1, "LAST")
		return reserve
	})
	command.Flags().StringVar(&reserve.Owner, "owner", "", "the `name` that may open accounts there, beside the issuer")
	command.Flags().BoolVar(&reserve.Release, "release", false, "end the reservation of exactly this range")
	command.MarkFlagsMutuallyExclusive("owner", "release")
	return command
}
