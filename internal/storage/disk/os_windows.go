package disk

import (
	"errors"
	"io"
	"io/fs"
)

// Lock implements FS. Only a node, or a tool that changes its folder, needs it.
func (OS) Lock(name string) (io.Closer, error) {
	return nil, &fs.PathError{Op: "lock", Path: name, Err: errors.New("a node's folder can be changed only on Linux")}
}

// Space implements FS.
func (OS) Space(dir string) (Space, error) {
	return Space{}, &fs.PathError{Op: "statfs", Path: dir, Err: errors.ErrUnsupported}
}
