package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"regexp"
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
// A host such as h{0..2} stands for one line with each number.
func ParseHosts(r io.Reader) ([]Host, error) {
	var hosts []Host
	lines := bufio.NewScanner(jsonfile.Text(r))
	for number := 1; lines.Scan(); number++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
		if len(fields) == 0 {
			continue
		}
		for name := range spellOut(fields[0]) {
			host, err := parseHost(name, fields[1:])
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", number, err)
			}
			if hosts = append(hosts, host); len(hosts) > maxHosts {
				return nil, fmt.Errorf("there are more than %d hosts", maxHosts)
			}
		}
	}
	return hosts, lines.Err()
}

var numbered = regexp.MustCompile(`^(.*)\{(\d{1,9})\.\.(\d{1,9})\}(.*)$`)

// spellOut yields the names in a range, or else the text itself.
func spellOut(text string) iter.Seq[string] {
	parts := numbered.FindStringSubmatch(text)
	if parts == nil {
		return slices.Values([]string{text})
	}
	first, _ := strconv.Atoi(parts[2])
	last, _ := strconv.Atoi(parts[3])
	return func(yield func(string) bool) {
		for n := first; n <= last; n++ {
			if !yield(parts[1] + strconv.Itoa(n) + parts[4]) {
				return
			}
		}
	}
}

func parseHost(address string, roles []string) (Host, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		address = net.JoinHostPort(address, strconv.Itoa(firstPort))
	}
	if err := config.CheckAddress(address); err != nil {
		return Host{}, err
	}
	name, port, _ := net.SplitHostPort(address)
	host := Host{Name: name}
	host.Port, _ = strconv.Atoi(port)
	for _, field := range roles {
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
