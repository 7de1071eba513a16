package mark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"syscall"
	"time"
)

// ErrResumed means that this machine was started from a snapshot of its memory.
var ErrResumed = errors.New("the hypervisor reports that this machine was restored or cloned with its memory, so its rollback markers are void; start the node again")

const mendEvery = time.Second

// Keep looks after a running node's marks until ctx ends. It makes a mark again when its file is removed or
// overwritten, and voids them all when the VM's generation changes. After an error the process must end.
func Keep(ctx context.Context, logger *slog.Logger, marks ...*Mark) error {
	events, err := kernelEvents()
	if err != nil {
		logger.Warn("this node cannot hear the kernel's events, and so will not notice if its machine is resumed from a memory snapshot", "cause", err)
		return KeepMended(ctx, logger, marks...)
	}
	defer events.Close()
	return keep(ctx, logger, newGeneration(events), marks)
}

// KeepMended is Keep without the kernel's events, so it never notices a new generation.
func KeepMended(ctx context.Context, logger *slog.Logger, marks ...*Mark) error {
	return keep(ctx, logger, nil, marks)
}

func keep(ctx context.Context, logger *slog.Logger, resumed <-chan struct{}, marks []*Mark) error {
	ticker := time.NewTicker(mendEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-resumed:
			for _, m := range marks {
				m.resumed()
			}
			return ErrResumed
		case <-ticker.C:
		}
		for _, m := range marks {
			mended, err := m.Mend()
			if err != nil {
				return fmt.Errorf("the rollback marker %s was removed or replaced under this node, and cannot be made again: %w", m.path, err)
			}
			if mended {
				logger.Warn("the rollback marker was removed or replaced under this node, which has made it again; find what touches its folder", "mark", m.path)
			}
		}
	}
}

// newGeneration returns a channel that closes when the vmgenid driver announces a new generation, as only some kernels do. Each read gives one event.
func newGeneration(events io.Reader) <-chan struct{} {
	changed := make(chan struct{})
	go func() {
		event := make([]byte, 8192)
		for {
			n, err := events.Read(event)
			if err != nil && !errors.Is(err, syscall.ENOBUFS) {
				return
			}
			if slices.ContainsFunc(bytes.Split(event[:n], []byte{0}), func(field []byte) bool { return string(field) == "NEW_VMGENID=1" }) {
				close(changed)
				return
			}
		}
	}()
	return changed
}
