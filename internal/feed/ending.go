package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tally/verify"
)

// FetchEnding returns a certificate of a size or a little more, with its block's Order. The caller must verify both.
func (f *Fetcher) FetchEnding(ctx context.Context, size uint64) (verify.Certificate, []byte, error) {
	failures := []error{errNoSource}
	if kept := f.keep(nil); kept != nil {
		if end, err := f.tryEnding(ctx, kept, size); err == nil {
			return end.Certificate, end.Order, nil
		}
	}
	addresses := f.addresses()
	turn := f.turnFor(size) % max(1, len(addresses))
	for _, address := range slices.Concat(addresses[turn:], addresses[:turn]) {
		if ctx.Err() != nil {
			break
		}
		s, err := open(context.WithoutCancel(ctx), f.dial, address)
		if err == nil {
			var end seal
			if end, err = f.tryEnding(ctx, s, size); err == nil {
				return end.Certificate, end.Order, nil
			}
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return verify.Certificate{}, nil, errors.Join(failures...)
}

// tryEnding keeps the source if it answered, and hangs up otherwise.
func (f *Fetcher) tryEnding(ctx context.Context, s *source, size uint64) (seal, error) {
	stop := context.AfterFunc(ctx, s.hangUp)
	end, err := s.ending(size)
	if stop() && err == nil {
		s = f.keep(s)
	}
	if s != nil {
		s.hangUp()
	}
	return end, err
}

// ending asks for the entry before a size, which comes with the next certificate.
func (s *source) ending(size uint64) (seal, error) {
	if err := s.ask(request{From: size - 1, To: size, Thin: true}); err != nil {
		return seal{}, err
	}
	a, err := readArrival(s.conn)
	if err == nil {
		_, err = a.block(true, nil)
	}
	if err != nil {
		return seal{}, err
	}
	if last, err := readArrival(s.conn); err != nil || last.end == nil {
		return seal{}, errors.Join(errors.New("the answer did not end"), err)
	}
	return a.seal, nil
}
