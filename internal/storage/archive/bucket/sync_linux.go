package bucket

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync makes all objects of a folder durable, whoever wrote them on this host. They may be millions, so it syncs their whole file system.
// A server's are durable already.
func Sync(ctx context.Context, b Bucket) error {
	d, f, local := folderOf(b)
	if !local {
		return nil
	}
	_, err := detach(ctx, d, func(context.Context) (any, error) {
		root, err := os.Open(string(f))
		if err != nil {
			return nil, err
		}
		return nil, errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(root.Fd()))), root.Close())
	})
	return err
}
