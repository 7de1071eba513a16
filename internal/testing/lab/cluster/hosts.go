package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
)

// clients is a role of hosts only.
const clients Role = "clients"

const maxHosts = 20_000

// Host is one machine of a run across several.
type Host struct {
	Name string
	// Port is that of its first node; further nodes take the next ones.
	Port  int
	Roles []Role
}

// ParseHosts reads lines of the form "HOST[:PORT] ROLE...". Blank lines and text after # do not count.
func ParseHosts(r io.Reader) ([]Host, error) {
	var hosts []Host
	lines := bufio.NewScanner(jsonfile.Text(r))
	for number := 1; lines.Scan(); number++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		if hosts = append(hosts, host); len(hosts) > maxHosts {
			return nil, fmt.Errorf("there are more than %d hosts", maxHosts)
		}
	}
	return hosts, lines.Err()
}

func parseHost(fields []string) (Host, error) {
	address := fields[0]
	if _, _, err := net.SplitHostPort(address); err != nil {
		address = net.JoinHostPort(address, strconv.Itoa(firstPort))
	}
	if err := config.CheckAddress(address); err != nil {
		return Host{}, err
	}
	name, port, _ := net.SplitHostPort(address)
	host := Host{Name: name}
	host.Port, _ = strconv.Atoi(port)
	for _, field := range fields[1:] {
		role := Role(field)
		if !slices.Contains([]Role{Voter, Spare, Learner, Notary, clients}, role) {
			return Host{}, fmt.Errorf("unknown role %q: use voter, spare, learner, notary or clients", field)
		}
		host.Roles = append(host.Roles, role)
	}
	if len(host.Roles) == 0 {
		return Host{}, errors.New("write the host and then its roles: voter, spare, learner, notary or clients")
	}
	return host, nil
}
