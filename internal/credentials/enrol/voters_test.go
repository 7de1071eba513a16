package enrol

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestOnlyALaterEpochReplacesANoteOfTheVoters(t *testing.T) {
	genesis := logtest.New("enrol").Genesis
	noted := whereabouts{5, []string{"x.example:1", "y.example:1", "z.example:1"}}
	sound := noted.text(genesis.ID())
	for name, text := range map[string]string{
		"sound":             sound,
		"with no epoch":     strings.Join(noted.addresses, "\n"),
		"damaged":           strings.Replace(sound, "epoch-5", "epoch-7", 1),
		"another cluster's": noted.text(verify.ClusterID{1}),
	} {
		path := filepath.Join(t.TempDir(), "voters")
		testkit.Must(t, os.WriteFile(path, []byte(text), 0o600))
		keeper := &Keeper{Genesis: genesis}
		keeper.RecallVoters(filepath.Join(t.TempDir(), "lost"), path)
		if asked := keeper.addresses(); !slices.Contains(asked, "x.example:1") || text == sound && !slices.Contains(noted.addresses, asked[0]) {
			t.Errorf("%s: it asks %v", name, asked)
		}
		for membership := genesis.Membership; membership.Epoch <= 6; membership.Epoch++ {
			keeper.Follow(membership)
			keeper.NoteVoters()
			kept := string(logtest.Must(os.ReadFile(path))) == text
			if kept != (membership.Epoch == 0 || text == sound && membership.Epoch <= 5) {
				t.Errorf("%s, in epoch %d: kept is %v", name, membership.Epoch, kept)
			}
		}
	}
}

func TestSilentHostsDoNotUseUpTheTimeForAProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), listingTimeout)
		defer cancel()
		_, err := firstOf(ctx, []string{"a", "b", "c", "d", "live"}, func(ctx context.Context, address string) (none struct{}, _ error) {
			if address != "live" {
				<-ctx.Done()
			}
			return none, ctx.Err()
		})
		testkit.Must(t, err)
	})
}
