package client

import (
	"errors"
	"fmt"
	"slices"

	"tally/ledger"
)

// statementSum follows proved movements, oldest first, and checks that they are the whole of a statement.
// Reading from a node and checking a file both go through it.
type statementSum struct {
	StatementSummary
	anchor ledger.Account // at or after Until
	visit  func(Movement) error
	opener opener

	started        bool
	last           uint64
	balance, held  int64
	known          bool // the balance; entries from before the switch do not say it
	entered, ended bool // a movement at or after Since, and Until, has been seen
}

// opener is the index below which a statement's first movement needs none before it. That one may be only in the archive.
type opener uint64

// opens reports whether a movement's own line proves that it is the first at or after since, and the balance before it.
func (o opener) opens(m Movement, since uint64) bool {
	return m.Lined && m.Index < uint64(o) && m.Step.Previous < since
}

// starts reports whether no movement before this one is needed.
func (s *statementSum) starts(m Movement) bool {
	return m.Step.Opened || m.Index < s.Since || s.opener.opens(m, s.Since)
}

func newStatementSum(head statementHead, anchor Balance, visit func(Movement) error) (*statementSum, error) {
	s := &statementSum{anchor: anchor.Account, visit: visit}
	reach := anchor.Verified.Index
	if p := anchor.Proved; p != nil {
		s.anchor, reach = p.Account, p.Index
		if !p.Open {
			return nil, noAccount(head.Account, Verified{Index: p.Index})
		}
	}
	if head.Since > head.Until || head.Until > reach {
		return nil, unverified(fmt.Errorf("the account at index %d cannot close a statement from %d to %d", reach, head.Since, head.Until))
	}
	s.StatementSummary = StatementSummary{
		Account: head.Account, Owner: s.anchor.Owner, Asset: s.anchor.Asset, Since: head.Since, Until: head.Until, Proved: anchor.Proved != nil,
	}
	s.restsOn(anchor.Verified.Branch)
	if head.SinceTime != nil {
		s.SinceTime = head.SinceTime.Time.UTC()
		s.restsOn(head.SinceTime.branch)
	}
	if head.UntilTime != nil {
		s.UntilTime = head.UntilTime.Time.UTC()
		s.restsOn(head.UntilTime.branch)
	}
	return s, nil
}

// restsOn notes that a part of the statement is the word of a branch, unless that address is empty.
func (s *statementSum) restsOn(branch string) {
	if branch != "" {
		s.Branch, s.Proved = branch, false
	}
}

// joins reports whether a page, which is newest first and unbroken, can come next.
func (s *statementSum) joins(movements []Movement) bool {
	m := movements[len(movements)-1]
	if !s.started {
		return s.starts(m)
	}
	return m.Index == s.last || !m.Step.Opened && m.Step.Previous == s.last
}

// addPage takes movements that are newest first. The oldest may be the newest of the page before.
func (s *statementSum) addPage(movements []Movement) error {
	for i, m := range slices.Backward(movements) {
		if i == len(movements)-1 && s.started && m.Index == s.last {
			continue
		}
		if err := s.add(&m); err != nil {
			return unverified(fmt.Errorf("entry %d in the statement of account %d: %w", m.Index, s.Account, err))
		}
		if m.Index < s.Since || m.Index >= s.Until {
			continue
		}
		s.Movements++
		if m.Hidden {
			s.Withheld++
		}
		if s.visit != nil {
			if err := s.visit(m); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *statementSum) add(m *Movement) error {
	switch {
	case !m.Proved && m.branch == "":
		return errors.New("no state hash proves it")
	case s.started && (m.Step.Opened || m.Step.Previous != s.last):
		return errors.New("it does not follow the one before")
	case !s.started && !s.starts(*m):
		return errors.New("the movements before it are missing")
	}
	s.restsOn(m.branch)
	s.known = s.known || m.Step.Opened
	if before := m.Balance - m.Step.Change; m.Lined {
		if s.known && before != s.balance {
			return fmt.Errorf("it starts from a balance of %d, not %d", before, s.balance)
		}
		s.balance, s.known = before, true
	}
	if m.Index >= s.Since && !s.entered {
		if !s.known {
			return errors.New("nothing shows the balance before it")
		}
		s.Opening, s.entered = s.balance, true
	}
	if m.Index >= s.Until && !s.ended {
		s.Closing, s.Held, s.Open, s.ended = s.balance, s.held, s.started, true
	}
	s.balance += m.Step.Change
	s.started, s.last, s.held, m.Balance = true, m.Index, m.Held, s.balance
	return nil
}

func (s *statementSum) finish() (StatementSummary, error) {
	if s.ended {
		return s.StatementSummary, nil
	}
	if !s.started || s.last != s.anchor.Last || s.known && s.balance != s.anchor.Balance {
		return StatementSummary{}, unverified(fmt.Errorf("the movements do not lead to entry %d and the balance of account %d", s.anchor.Last, s.Account))
	}
	s.Closing, s.Held, s.Open = s.anchor.Balance, s.held, true
	if !s.entered {
		s.Opening = s.Closing
	}
	return s.StatementSummary, nil
}
