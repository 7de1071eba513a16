package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// unreadVariables are those of libpq that the driver ignores, with the parameters that they stand for.
var unreadVariables = map[string]string{
	"PGCLIENTENCODING": "client_encoding", "PGDATESTYLE": "datestyle", "PGGEQO": "geqo", "PGGSSDELEGATION": "gssdelegation",
	"PGGSSENCMODE": "gssencmode", "PGGSSLIB": "gsslib", "PGHOSTADDR": "hostaddr", "PGKRBSRVNAME": "krbsrvname",
	"PGLOADBALANCEHOSTS": "load_balance_hosts", "PGREQUIREPEER": "requirepeer", "PGREQUIRESSL": "requiressl",
	"PGSSLCOMPRESSION": "sslcompression", "PGSSLCRL": "sslcrl", "PGSSLCRLDIR": "sslcrldir",
	"PGSSLMAXPROTOCOLVERSION": "ssl_max_protocol_version", "PGSSLMINPROTOCOLVERSION": "ssl_min_protocol_version",
}

// asTheDriverDoes are the values that only ask for what the driver does anyway.
var asTheDriverDoes = map[string]string{
	"client_encoding": "utf8", "gssdelegation": "0", "gssencmode": "disable", "keepalives": "1", "load_balance_hosts": "disable", "requiressl": "0", "sslcompression": "0",
}

// unreadParameter matches libpq's own parameters, if the driver has left them over. It passes any other on to the server, which honours or refuses it.
var unreadParameter = regexp.MustCompile(`^(ssl|gss|oauth_|scram_(client|server)_key|keepalives|require)|` +
	`^(hostaddr|load_balance_hosts|tcp_user_timeout|client_encoding|fallback_application_name|replication)$`)

// ParseURL reads a database's URL and the PG variables. It refuses a setting that psql honours and the driver does not,
// since that may decide which server gets the ledger.
func ParseURL(url string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, fmt.Errorf("%w; give a URL such as postgres://user@host/database", err)
	}
	var unread []string
	for name, value := range config.RuntimeParams {
		if isHarmless(name, value) {
			delete(config.RuntimeParams, name)
		} else if unreadParameter.MatchString(name) {
			unread = append(unread, "the parameter "+name)
		}
	}
	for variable, name := range unreadVariables {
		if value := os.Getenv(variable); value != "" && !isHarmless(name, value) {
			unread = append(unread, "the variable "+variable)
		}
	}
	if list := defaultRevocations(); list != "" && checksCertificates(config) {
		unread = append(unread, "the revocations in "+list)
	}
	if slices.Sort(unread); len(unread) > 0 {
		return nil, fmt.Errorf("the export cannot honour %s, and so calls no server; run it without", strings.Join(unread, ", or "))
	}
	return config, nil
}

func isHarmless(parameter, value string) bool {
	harmless, has := asTheDriverDoes[parameter]
	return has && strings.EqualFold(value, harmless)
}

// defaultRevocations is the list that libpq reads unasked, if there is one.
func defaultRevocations() string {
	home, err := os.UserHomeDir()
	list := filepath.Join(home, ".postgresql", "root.crl")
	if _, missing := os.Stat(list); err != nil || missing != nil {
		return ""
	}
	return list
}

func checksCertificates(config *pgx.ConnConfig) bool {
	tries := append([]*pgconn.FallbackConfig{{TLSConfig: config.TLSConfig}}, config.Fallbacks...)
	return slices.ContainsFunc(tries, func(try *pgconn.FallbackConfig) bool { return try.TLSConfig != nil && try.TLSConfig.RootCAs != nil })
}
