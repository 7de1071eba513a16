// Package bucket stores named objects in a folder or on an S3-compatible server.
//
// An object is there whole or not at all, and is durable once Put or Holds has said so.
// An answer that is incomplete, or is not what was asked for, is an error and never a result.
// No node deletes an object. The package knows nothing of what the objects mean, and does
// not vouch for their bytes: callers verify what they read.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
)

// ErrMissing means that the bucket answered, and has no such object.
var ErrMissing = errors.New("no such object")

// ErrExists means that Create wrote nothing, since the name is taken or may be.
var ErrExists = errors.New("the object exists")

// Dial opens a connection, as [net.Dialer.DialContext] does.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Bucket is a set of objects. Names are paths with slashes. It is safe for concurrent use,
// also by several processes. A call may outlive its caller's wait, so data must not be changed afterwards.
type Bucket interface {
	// Put stores data under name, replacing what was there.
	Put(ctx context.Context, name string, data []byte) error
	// Create is Put for a name that is free.
	Create(ctx context.Context, name string, data []byte) error
	// Holds reports whether name durably holds exactly data.
	Holds(ctx context.Context, name string, data []byte) (bool, error)
	// Get reads length bytes from offset, or fewer if the object ends first.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List names the objects and folders directly inside a folder, in ascending order. A server's listing may lag behind
	// its writes, so only Get shows that an object is missing.
	List(ctx context.Context, folder string) ([]string, error)
	// Remote reports that the location names a server, and so means the same on every host.
	Remote() bool
}

type mediumKey struct{}

// FromMedium is for a reader that vouches for a copy. Under the context that it returns, a folder makes
// each object durable and reads it past this host's cache. A server is asked anew in any case.
func FromMedium(ctx context.Context) context.Context {
	return context.WithValue(ctx, mediumKey{}, true)
}

func fromMedium(ctx context.Context) bool { return ctx.Value(mediumKey{}) != nil }

type besideKey struct{}

// ErrMoved means that a write found the folder without the object that Beside named.
var ErrMoved = errors.New("the folder is not the one that it was")

// Beside is for a writer that knows the bucket by one of its objects. Under the context that it returns, a folder is written only
// while it has that object, and that one's own folder is never made. So nothing lands on a mount point that has become bare.
func Beside(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, besideKey{}, name)
}

// Open returns the bucket at a folder's path, or at
// s3://BUCKET/PREFIX?region=REGION&endpoint=URL. It contacts nothing.
func Open(location string) (Bucket, error) { return OpenVia(location, nil) }

// OpenVia is Open with a proxy for S3, or nil.
func OpenVia(location string, proxy Dial) (Bucket, error) {
	switch {
	case strings.HasPrefix(location, "s3://"):
		return openS3(location, proxy)
	case location == "" || strings.Contains(location, "://"):
		return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", location)
	default:
		return newDetached(folder(location)), nil
	}
}
