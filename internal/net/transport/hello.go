package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// After the TLS handshake of a protocol other than HTTP, the caller sends its cluster id. The node answers
// with the reason it refuses, or with nothing if it accepts. Each is a 2-byte big-endian length and text.
// The id is not taken from certificates, because a successor cluster keeps the credentials of its ancestor.

// ErrRefused marks a dial that the node answered and turned down.
var ErrRefused = errors.New("refused")

func greet(conn io.ReadWriter, cluster string) error {
	if err := writeText(conn, cluster); err != nil {
		return err
	}
	reason, err := readText(conn)
	if err != nil {
		return fmt.Errorf("it did not accept the connection (its log says why; this credential may be revoked, replaced by a renewal, expired or from another CA): %w", err)
	}
	if reason != "" {
		return fmt.Errorf("%w: %q", ErrRefused, reason)
	}
	return nil
}

func otherCluster(ours, theirs string) error {
	return fmt.Errorf("this node belongs to cluster %s, and the caller to cluster %.80s; check the address and the genesis file", ours, theirs)
}

func writeText(w io.Writer, text string) error {
	text = text[:min(len(text), math.MaxUint16)]
	_, err := w.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(text))), text...))
	return err
}

func readText(r io.Reader) (string, error) {
	var length [2]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return "", err
	}
	text := make([]byte, binary.BigEndian.Uint16(length[:]))
	_, err := io.ReadFull(r, text)
	return string(text), err
}
