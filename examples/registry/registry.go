package main

import (
	"encoding/json"
	"fmt"
	"io"

	"tally/machine"
)

// Command registers an asset, or hands it to a new holder. It is submitted as JSON.
type Command struct {
	Asset string `json:"asset"`
	To    string `json:"to"`
}

// maxName keeps the state, and so each snapshot, small.
const maxName = 64

// accepted is the one result that is no refusal.
const accepted = "ok"

// Registry records who holds each asset. The issuer registers assets, and only an asset's holder may hand it on.
type Registry struct {
	issuer  string
	holders map[string]string
}

// NewRegistry is a machine.Factory.
func NewRegistry(issuer string) machine.Machine {
	return &Registry{issuer: issuer, holders: map[string]string{}}
}

// Apply answers every input with a result. It returns fixed words, and never the text of a library's
// error: that may change with the Go version, and nodes whose results differ stop.
func (r *Registry) Apply(_ uint64, submitter string, command []byte) []byte {
	var c Command
	if json.Unmarshal(command, &c) != nil || c.Asset == "" || c.To == "" || max(len(c.Asset), len(c.To)) > maxName {
		return []byte("malformed")
	}
	holder, registered := r.holders[c.Asset]
	if !registered {
		holder = r.issuer
	}
	if submitter != holder {
		return []byte("denied")
	}
	r.holders[c.Asset] = c.To
	return []byte(accepted)
}

// Query takes an asset's name and gives its holder's, to that holder or to a reader of everything.
func (r *Registry) Query(caller machine.Caller, query []byte) ([]byte, error) {
	holder, registered := r.holders[string(query)]
	switch {
	case !registered:
		return nil, fmt.Errorf("%w: no such asset", machine.ErrNotFound)
	case !caller.ReadsAll && caller.Name != holder:
		return nil, fmt.Errorf("%w: another client holds that asset", machine.ErrDenied)
	}
	return []byte(holder), nil
}

// Snapshot encodes the whole state. encoding/json sorts a map's keys, so every node gets the same bytes.
func (r *Registry) Snapshot() machine.Snapshot {
	state, _ := json.Marshal(r.holders) // A map of strings always encodes.
	return machine.Bytes(state)
}

// Restore undoes Snapshot.
func (r *Registry) Restore(snapshot io.Reader) error {
	return json.NewDecoder(snapshot).Decode(&r.holders)
}
