package voter

import (
	"context"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// expiryPatience is how long a peer may take to show that it has forgotten an id too.
const expiryPatience = 3 * time.Second

// AllHaveForgotten reports that no voter can bring an id into a successor, unless it is in the log. It waits a little for peers that are in touch.
func (v *Voter) AllHaveForgotten(ctx context.Context, id verify.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, expiryPatience)
	defer cancel()
	for s := v.session.Load(); s != nil; s = v.session.Load() {
		s.mu.Lock()
		boundary, silence := s.core.Expired()
		s.mu.Unlock()
		if id.Time() <= boundary {
			return true
		}
		if silence > expiryPatience || !wait.Sleep(ctx, watchEvery) {
			break
		}
	}
	return false
}
