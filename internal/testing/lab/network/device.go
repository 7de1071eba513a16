package network

import (
	"errors"
	"fmt"
	"net"
	"slices"
)

// DeviceToward names the interface by which this machine reaches an address.
// It goes by the route, since a machine's own name may stand for its loopback address.
func DeviceToward(address string) (string, error) {
	route, err := net.Dial("udp4", address) // this sends nothing
	if err != nil {
		return "", err
	}
	own := route.LocalAddr().(*net.UDPAddr).IP
	_ = route.Close()
	devices, err := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs()
		if slices.ContainsFunc(addresses, func(a net.Addr) bool { return a.(*net.IPNet).IP.Equal(own) }) {
			return device.Name, nil
		}
	}
	return "", errors.Join(err, fmt.Errorf("no interface has the address %s", own))
}
