package state

import (
	"bytes"

	"tally/machine"
)

// CheckedRows returns a reader of many rows, for one goroutine. It is Row, but gives ErrChanged for a row that is no longer the one which was hashed.
// It keeps the last group of each table, so rows that are read in order are hashed only once.
func (c *Checkpoint) CheckedRows() func(table string, slot machine.Slot) ([]byte, error) {
	type group struct {
		*rowHasher
		place int
	}
	last := map[string]*group{}
	return func(table string, slot machine.Slot) ([]byte, error) {
		v, found := c.table(table)
		if !found || slot >= v.Len {
			return nil, nil
		}
		g, place := last[table], int(slot/machine.GroupRows)
		if g == nil {
			g = &group{v.tree.hasher(v), -1}
			last[table] = g
		}
		if g.place != place {
			g.place = -1
			if _, err := v.checkedGroup(g.rowHasher, place); err != nil {
				return nil, err
			}
			g.place = place
		}
		return bytes.Clone(g.rows[int(slot%machine.GroupRows)*v.Width:][:v.Width]), nil
	}
}
