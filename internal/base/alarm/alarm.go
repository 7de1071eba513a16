// Package alarm keeps the conditions of one node that an operator should know of.
//
// Every alarm says what is wrong and what to do about it. A change is logged once,
// however often it is repeated, so callers may raise and clear on every check.
package alarm

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

// Alarm is one condition that holds now.
type Alarm struct {
	Code   string    `json:"code"`
	Detail string    `json:"detail"`
	Action string    `json:"action"`
	Since  time.Time `json:"since"`
}

// Board holds a node's alarms. It is safe for concurrent use.
type Board struct {
	log    *slog.Logger
	mu     sync.Mutex
	raised map[string]Alarm
}

// NewBoard returns an empty board that reports changes to log.
func NewBoard(log *slog.Logger) *Board {
	return &Board{log: log, raised: map[string]Alarm{}}
}

// Raise sets the alarm named code, or updates its text.
func (b *Board) Raise(code, detail, action string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a, known := b.raised[code]
	if !known {
		a = Alarm{Code: code, Since: time.Now()}
	}
	if a.Action != action || !known {
		b.log.Warn("alarm raised", "code", code, "detail", detail, "action", action)
	}
	a.Detail, a.Action = detail, action
	b.raised[code] = a
}

// Clear ends the alarm named code, if it is raised.
func (b *Board) Clear(code string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, known := b.raised[code]; known {
		delete(b.raised, code)
		b.log.Info("alarm cleared", "code", code)
	}
}

// List returns the raised alarms, ordered by code.
func (b *Board) List() []Alarm {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(maps.Values(b.raised), func(x, y Alarm) int { return cmp.Compare(x.Code, y.Code) })
}
