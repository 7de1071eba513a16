// Package config defines the files that people edit or copy: a node's settings, a user's connection settings,
// and the genesis. Reading is strict, and a relative path in a file is relative to that file.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"

	"tally/internal/base/budget"
	"tally/internal/base/hostport"
	"tally/internal/base/jsonfile"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/tcp"
	"tally/internal/net/transport"
	"tally/verify"
)

// Version is the format of both kinds of settings file.
const Version = 1

// FounderVersion is the same format, in the settings of a new cluster's first voters. Builds before rules 6 refuse it.
// They cannot read the genesis's mark of later rules, and would start the cluster under rules 2.
const FounderVersion = 2

// The names that tally init gives its files.
const (
	NodeFile       = "node.json"
	ConnectionFile = "connection.json"
	GenesisFile    = "genesis.json"
	CredentialFile = "credential.pem"
)

// Access is what any party needs to talk to a cluster.
type Access struct {
	Version    int    `json:"version"`
	Genesis    string `json:"genesis"`         // the trust anchor of the log
	Credential string `json:"credential"`      // this party's TLS key and certificate
	CA         string `json:"ca"`              // trusted authorities and their revocation lists
	Proxy      string `json:"proxy,omitempty"` // socks5://host:port, for every outgoing connection

	network tcp.Network // nil means the host's
}

const minMemory Size = 256 << 20

// Node is the settings of a voter, learner or notary.
//
// Thin saves a learner the link and disk that attachments take: 16 thin learners kept up on links of 50 Mbit/s
// (journal/pool-runs.md), and the saving itself was not measured. It is off because a thin learner must ask another
// node for each attachment, and its backup restores no full node. Turn it on for a branch with a narrow link.
//
// Retain bounds the disk that the log takes. It gains no speed: one run with it had a p99 of 55.6 ms, against 36 at
// best without, before its deletions were paced (journal/retention-and-latency.md). It is off because the archive then
// holds the only copy of old entries. Turn it on, with an archive that is itself backed up, before the log outgrows the disk.
type Node struct {
	Access
	Data    string   `json:"data"`               // the data folder
	Address string   `json:"address"`            // host:port at which others reach this node
	Listen  string   `json:"listen,omitempty"`   // host:port to bind, if that is not Address
	MarkDir string   `json:"mark_dir,omitempty"` // memory-backed folder for the rollback marker
	Peers   []string `json:"peers,omitempty"`    // nodes to ask first, besides the voters in the genesis
	Thin    bool     `json:"thin,omitempty"`     // a learner leaves attachments out
	FanOut  int      `json:"fan_out,omitempty"`  // ignored; files written for the second release may have it
	Retain  Size     `json:"retain,omitzero"`    // bytes of log to keep; zero keeps all
	Memory  Size     `json:"memory,omitzero"`    // what the process may use; zero asks its cgroup or host
	Archive string   `json:"archive,omitempty"`  // a folder, or s3://bucket/prefix
	Notary  string   `json:"notary,omitempty"`   // host:port of a voter's notary, until an operator appoints another

	// FirstOwners, in the settings of a new cluster's first voters, are the clients that tally init made.
	FirstOwners []string `json:"first_owners,omitempty"`

	Probes    string   `json:"probes,omitempty"`    // host:port to bind for probes of health that have no certificate
	StopDelay Duration `json:"stop_delay,omitzero"` // for which a node that is told to stop is not ready, and still serves
	file      string   // that these were read from, if any
}

// Paths lists the files and the folder that a node starts from. It is no method, since those of Node are public.
func Paths(n Node) []string {
	return slices.DeleteFunc([]string{n.file, n.Genesis, n.Credential, n.CA, n.Data}, func(path string) bool { return path == "" })
}

// Local is the address at which the node is reached from its own host.
func (n Node) Local() string {
	host, port, err := net.SplitHostPort(n.Listen)
	switch {
	case err != nil:
		return n.Address
	case host == "" || net.ParseIP(host).IsUnspecified():
		return net.JoinHostPort("127.0.0.1", port)
	}
	return n.Listen
}

// Limits is what the node's process may use.
func (n Node) Limits() (budget.Limits, error) {
	limits, err := budget.HostLimits()
	limits.Memory = cmp.Or(int64(n.Memory), limits.Memory)
	return limits, err
}

// Connection is a user's saved settings.
type Connection struct {
	Access
	Voters   []string `json:"voters,omitempty"`   // voters to try besides those in the genesis
	Learners []string `json:"learners,omitempty"` // where reads go
	Branches []string `json:"branches,omitempty"` // the owner's own, which are asked first, and whose word is taken
}

// ReadNode reads a node's settings from a file, or from node.json in a folder.
func ReadNode(path string) (Node, error) {
	n := Node{file: fileAt(path, NodeFile)}
	dir, err := read(n.file, &n, &n.Access, FounderVersion)
	resolve(dir, &n.Data, &n.MarkDir)
	if !isURL(n.Archive) {
		resolve(dir, &n.Archive)
	}
	return n, err
}

// ReadConnection reads connection settings from a file, or from connection.json in a folder.
func ReadConnection(path string) (Connection, error) {
	var c Connection
	if _, err := read(fileAt(path, ConnectionFile), &c, &c.Access, Version); err != nil {
		return c, err
	}
	if err := errors.Join(checkAddresses("voters", c.Voters...), checkAddresses("learners", c.Learners...), checkAddresses("branches", c.Branches...)); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// fileAt is path, or the usual file in it if it is a folder.
func fileAt(path, usualName string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, usualName)
	}
	return path
}

func read(path string, v any, access *Access, newest int) (dir string, err error) {
	if err := jsonfile.Read(path, v); err != nil {
		return "", err
	}
	if access.Version < Version || access.Version > newest {
		return "", fmt.Errorf(`%s: this build reads files with "version": %d, and this one has %d`, path, Version, access.Version)
	}
	if err := access.check(); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	dir, err = filepath.Abs(filepath.Dir(path))
	resolve(dir, &access.Genesis, &access.Credential, &access.CA)
	return dir, err
}

func resolve(dir string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
}

func (a Access) check() error {
	_, err := transport.Proxy(a.Proxy)
	return errors.Join(required("genesis", a.Genesis), required("credential", a.Credential), required("ca", a.CA), err)
}

// Check refuses settings that are incomplete or contradict each other.
func (n Node) Check() error {
	err := errors.Join(n.check(), required("data", n.Data), checkAddresses("address", n.Address), checkAddresses("peers", n.Peers...))
	if n.Notary != "" {
		err = errors.Join(err, checkField("notary", CheckNotary(n.Notary, n.Address)))
	}
	if n.Memory > 0 && n.Memory < minMemory {
		err = errors.Join(err, fmt.Errorf(`"memory" must be at least %s, or left out`, minMemory))
	}
	if _, _, bad := net.SplitHostPort(n.Probes); n.Probes != "" {
		err = errors.Join(err, checkField("probes", bad))
	}
	if n.Retain > 0 && n.Archive == "" {
		err = errors.Join(err, errors.New(`"retain" needs "archive": a node deletes only what the archive holds`))
	}
	return err
}

func required(field, value string) error {
	if value == "" {
		return fmt.Errorf("the field %q is missing", field)
	}
	return nil
}

func checkAddresses(field string, addresses ...string) error {
	for _, address := range addresses {
		if err := CheckAddress(address); err != nil {
			return checkField(field, err)
		}
	}
	return nil
}

func checkField(field string, problem error) error {
	if problem != nil {
		return fmt.Errorf("%s: %w", field, problem)
	}
	return nil
}

// CheckAddress refuses anything but a host and port that others can dial.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 32)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() || number < 1 || number > 65535 || len(host) > 253 || !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not an address that others can dial; write HOST:PORT, such as tally-a.example:7400", address)
	}
	return nil
}

// CheckNotary refuses a notary on its voter's own host, since a snapshot of that host would take both back together.
// Nodes on loopback addresses can only play separate machines.
func CheckNotary(notary, voter string) error {
	if err := CheckAddress(notary); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(notary)
	voterHost, _, _ := net.SplitHostPort(voter)
	if notary == voter || !hostport.IsLoopback(voter) && (hostport.IsLoopback(notary) || strings.EqualFold(host, voterHost)) {
		return fmt.Errorf("%s is on the voter's own host; a notary needs another, which is never restored together with that one", notary)
	}
	return nil
}

// maxAlsoNamed keeps a certificate small enough for the request that renews it.
const maxAlsoNamed = 1000

// CheckAlsoNamed refuses further names for a certificate that no client could ever match.
func CheckAlsoNamed(roles pki.Roles, hosts []string) error {
	if len(hosts) > 0 && !roles.Has(pki.Server) {
		return errors.New("only a node's certificate names hosts")
	} else if len(strings.Join(hosts, ",")) > maxAlsoNamed {
		return fmt.Errorf("a certificate's further names may have %d characters together", maxAlsoNamed)
	}
	for _, host := range hosts {
		name := strings.TrimPrefix(host, "*.")
		if CheckAddress(net.JoinHostPort(name, "1")) != nil || strings.Contains(name, ":") && net.ParseIP(host) == nil {
			return fmt.Errorf("%q is not a DNS name or an IP address; give it with no port, such as tally.example", host)
		}
	}
	return nil
}

// CheckHolder refuses a name, roles and address that do not fit together. A user's address is empty.
func CheckHolder(id pki.Identity, address string) error {
	switch {
	case id.Roles == 0:
		return fmt.Errorf("%s needs at least one role", id.Name)
	case verify.Owner(id.Name) != id.Name && id.Roles.Has(^pki.OfOwner):
		return fmt.Errorf("%.64q: a name with a + is one of its owner's credentials, so its one role is client or viewer", id.Name)
	case id.Roles == pki.Voter || id.Roles == pki.Learner || id.Roles == pki.Notary:
		if err := CheckAddress(address); err != nil {
			return fmt.Errorf("the address of %s: %w", id.Name, err)
		}
	case id.Roles.Has(pki.Server):
		return fmt.Errorf("%s: a voter, learner or notary holds no other role", id.Name)
	case address != "":
		return fmt.Errorf("%s: only a voter, learner or notary has an address", id.Name)
	}
	return pki.CheckName(id.Name)
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]+$`)

func isURL(location string) bool { return strings.Contains(location, "://") }

// ReadGenesis reads and checks a genesis file.
func ReadGenesis(path string) (verify.Genesis, error) {
	var genesis verify.Genesis
	if err := jsonfile.Read(path, &genesis); err != nil {
		return genesis, fmt.Errorf("genesis file: %w", err)
	}
	if err := genesis.Check(); err != nil {
		return genesis, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}

// Party is an Access with its files loaded.
type Party struct {
	Genesis     verify.Genesis
	Credentials *pki.Credentials
	Dial        transport.DialFunc // nil for plain TCP
	Keeper      *enrol.Keeper
	Budget      budget.Node // a node's; a user has no limits
}

// Load reads the files that a names.
func (a Access) Load() (p Party, err error) {
	if p.Genesis, err = ReadGenesis(a.Genesis); err != nil {
		return p, err
	}
	if p.Credentials, err = pki.Load(a.Credential, a.CA); err != nil {
		return p, err
	}
	p.Dial, err = Dialer(a)
	p.Keeper = &enrol.Keeper{Credentials: p.Credentials, Genesis: p.Genesis, Dial: p.Dial, Borrowed: p.Credentials.Identity().Roles.Has(pki.Server)}
	p.Keeper.AskForListings() // A running node also looks in its own log.
	return p, err
}

// Transport returns a new transport that acts as p. The logger may be nil.
func (p Party) Transport(logger *slog.Logger) *transport.Transport {
	return transport.New(transport.Config{
		Credentials: p.Credentials, Cluster: p.Genesis.ID().String(), Dial: p.Dial, Logger: logger, Budget: p.Budget, CatchUp: p.Keeper.CatchUp,
	})
}

// Size is a number of bytes, written like "2GiB" or "500MB". It is also a command-line flag.
type Size uint64

// Set parses a size. It refuses a comma and a missing unit, since "1,5GiB" and "500" could each mean several things.
func (s *Size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || strings.Contains(text, ",") || n > 0 && !strings.ContainsFunc(text, unicode.IsLetter) || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size; write one like 2GiB or 1.5TB", text)
	}
	*s = Size(n)
	return nil
}

// String is exact, so that Set reads it back.
func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	rounded := humanize.IBytes(uint64(s))
	if n, err := humanize.ParseBytes(rounded); err == nil && Size(n) == s {
		return rounded
	}
	return strconv.FormatUint(uint64(s), 10) + " B"
}

// Type names the flag's kind in help text.
func (Size) Type() string { return "size" }

// UnmarshalText parses a size.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// MarshalText is String.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
