package successor_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/ops/postgres/pgtest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAnExportGoesOnInASuccessorOnlyFromWhatThatHasInherited(t *testing.T) {
	t.Parallel()
	db, d := pgtest.Start(t), newDrill(t, testcluster.Options{NoNotaries: true})
	export := func(schema string) []string {
		return []string{"export", "postgres", db.URL, "--schema", schema, "--until", "now", "--timeout", "2m"}
	}
	d.AddUser("clerk", pki.Client)
	d.MustRun(export("inherited")...)
	logtest.Must(d.Client("admin", d.Voters[0]).Certificate(d.Context(), client.Freshness{Barrier: true}))
	d.Voters[0].Stop()
	d.Fill(1000, 0)
	cursor := d.submit(pay(1)).Index + 1
	d.MustRun(export("lost")...)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)

	conn := db.Connect()
	defer conn.Close(d.Context())
	for range 2 { // The second starts at an index that it has read in the successor.
		paid, whole := d.submit(pay(2)).Index, false
		d.MustRun(export("inherited")...)
		const query = `SELECT count(*) = min(next_entry) AND min(next_entry) > $1 AND min(cluster) = $2 FROM inherited.entries, inherited.export_position`
		if testkit.Must(t, conn.QueryRow(d.Context(), query, paid, d.Genesis.ID().String()).Scan(&whole)); !whole {
			t.Errorf("the schema does not hold the successor's log up to entry %d", paid)
		}
	}
	d.MustFail(1, export("lost"), "has inherited only", "--schema")

	clerk := d.Client("clerk")
	d.Await(func() error { // The refusal needs a barrier, which a busy machine may not pass in time.
		ctx, cancel := context.WithTimeout(d.Context(), 5*time.Second)
		defer cancel()
		for _, err := range clerk.Postings(ctx, client.TailQuery{From: cursor, ReadIn: d.Genesis.ID()}) {
			if errors.Is(err, client.ErrInvalid) {
				return nil
			}
			break
		}
		return errors.New("an owner's postings are not refused an index that the successor has not reached")
	})
}
