package enrolment_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// askAsStranger sends one request with no credential.
func (c cluster) askAsStranger(address string, request enrol.Request) (response enrol.Response) {
	request.Cluster = c.Genesis.ID()
	conn := logtest.Must(transport.DialJoin(c.Context(), nil, address))
	defer conn.Close()
	testkit.Must(c.t, frame.Write(conn, logtest.Must(json.Marshal(request))))
	testkit.Must(c.t, json.Unmarshal(logtest.Must(frame.Read(conn, nil, 1<<20)), &response))
	return response
}

func TestAHolderKeepsTheRootsCertificateUntilItsRowCanBeProved(t *testing.T) {
	c := start(t)
	folders := []string{c.issue("alice"), c.issue("bob")}
	c.atBank("rotate-ca", "begin")
	for _, folder := range folders {
		party := logtest.Must(logtest.Must(config.ReadConnection(folder)).Load())
		c.Await(func() error {
			if err := party.Keeper.Refresh(c.Context()); pki.Generation(party.Credentials.Certificate()) == 0 {
				return errors.Join(errors.New("it has not renewed"), err)
			}
			return nil
		})
		own := party.Credentials.Certificate()
		request := enrol.Request{Listing: &enrol.Listing{Name: own.Subject.CommonName, Fingerprint: pki.Fingerprint(own)}}
		if !slices.ContainsFunc(c.Voters, func(n *testcluster.Node) bool { return c.askAsStranger(n.Address, request).Error == "" }) {
			t.Errorf("%s has a certificate whose row no voter can prove", own.Subject.CommonName)
		}
	}
}
