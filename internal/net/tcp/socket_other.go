//go:build !linux

package tcp

import (
	"context"
	"errors"
	"net"
)

// Detach needs Linux.
func Detach(net.Conn) (int, error) { return 0, errors.ErrUnsupported }

func emptyQueue(context.Context, net.Listener) {}

func offer(*net.TCPConn, []byte) int { return 0 }

// SendingOn gives zeros, since only Linux is asked.
func SendingOn(net.Conn) Sending { return Sending{} }

// Limit does nothing, since only Linux paces a connection.
func Limit(net.Conn, float64) {}

// Paced does nothing, like Steer.
func (*Steering) Paced(net.Conn) {}

// Steer does nothing, since only Linux lets a connection choose.
func (*Steering) Steer(net.Conn, int) {}
