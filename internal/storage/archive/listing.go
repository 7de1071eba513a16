package archive

import (
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A server's listing may lag behind its writes, and not say so. So a listing shows what is there, and only a request
// for an object's own name shows that it is not. That also holds for whatever would follow the last name in a listing.

// probes bounds the small requests that one call has in flight.
const probes = 32

// exists asks for an object by its name.
func (a *Archive) exists(ctx context.Context, name string) (bool, error) {
	_, err := a.objects.Get(ctx, name, 0, 1)
	if errors.Is(err, ErrMissing) {
		return false, nil
	} else if unusable(err) { // Its reader says what is wrong with it.
		return true, nil
	}
	return err == nil, err
}

// listed yields the names of one kind in all groups, in the order of slices.All or slices.Backward. After an error it ends.
func (a *Archive) listed(ctx context.Context, kind string, order func([]string) iter.Seq2[int, string]) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		root := a.origin.String() + "/" + kind
		groups, err := a.objects.List(ctx, root)
		if err != nil {
			yield("", err)
			return
		}
		for _, group := range order(groups) {
			if _, stray := strconv.ParseUint(group, 10, 64); stray != nil {
				continue
			}
			names, err := a.objects.List(ctx, root+"/"+group)
			if err != nil {
				yield("", err)
				return
			}
			for _, name := range order(names) {
				if !yield(name, nil) {
					return
				}
			}
		}
	}
}

// Packed is where the last pack with a head ends, by its name alone.
func (a *Archive) Packed(ctx context.Context) (uint64, error) {
	for name, err := range a.listed(ctx, "packs", slices.Backward) {
		if err != nil {
			return 0, err
		} else if first, err := strconv.ParseUint(strings.TrimSuffix(name, ".head"), 10, 64); err == nil {
			return a.headsEnd(ctx, first+PackSize)
		}
	}
	return a.headsEnd(ctx, 0)
}

// headsEnd returns where the packs end that follow an index. It takes doubling steps, so no writer keeps ahead of it.
func (a *Archive) headsEnd(ctx context.Context, from uint64) (uint64, error) {
	end, growing := from/PackSize, true
	for step := uint64(1); step > 0; {
		there, err := a.exists(ctx, a.headName(end+step-1))
		if err != nil {
			return 0, err
		} else if there {
			end += step
		}
		if growing = growing && there; growing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return end * PackSize, nil
}

// unlistedSeal names the newest seal past a size, or gives "". No writer is further from its last seal than MostUnsealed.
func (a *Archive) unlistedSeal(ctx context.Context, after uint64) (string, error) {
	end, err := a.headsEnd(ctx, after)
	for size := end; err == nil && size > after && end-size <= MostUnsealed; size -= PackSize {
		var there bool
		if there, err = a.exists(ctx, a.name("seals", size)); there {
			return path.Base(a.name("seals", size)), nil
		}
	}
	return "", err
}

// sealsBackward yields the names of the seals, newest first. After an error it ends.
func (a *Archive) sealsBackward(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		// past yields what follows the last listed seal, and reports whether to go on.
		past := func(last uint64) bool {
			name, err := a.unlistedSeal(ctx, last)
			return name == "" && err == nil || yield(name, err) && err == nil
		}
		first := true
		for name, err := range a.listed(ctx, "seals", slices.Backward) {
			if size, stray := strconv.ParseUint(name, 10, 64); first && stray == nil && !past(size) || !yield(name, err) || err != nil {
				return
			}
			first = false
		}
		if first {
			past(0)
		}
	}
}
