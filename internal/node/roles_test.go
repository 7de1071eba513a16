package node_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit/testcluster"
)

const (
	nodes    = pki.Voter | pki.Learner
	watchers = pki.Admin | pki.Reader | pki.Monitor
	everyone = nodes | watchers | pki.OfOwner
	readers  = nodes | pki.Reader | pki.OfOwner // a client or viewer is let in, and then sees only its own
)

// allowed is the table in docs/security.md. A call that is missing here fails the test.
var allowed = map[string]pki.Roles{
	"AdminService/GetStatus": watchers, "AdminService/Swap": pki.Admin, "AdminService/PrepareSwap": pki.Admin, "AdminService/Move": pki.Admin,
	"AdminService/AppointNotary": pki.Admin, "AdminService/FindNotary": pki.Voter,
	"AdminService/AnswerNotary": pki.Notary, "AdminService/ExcuseNotary": pki.Admin, "AdminService/WarnNotary": pki.Admin,
	"RetentionService/ListCopies": pki.Admin, "RetentionService/CheckCopy": pki.Admin,
	"RetentionService/ReadCopy": nodes | pki.Admin | pki.Reader, "RetentionService/GetVolume": nodes | pki.Admin | pki.Reader,
	"AdminService/Testify": watchers | pki.Voter | pki.Learner, "AdminService/Examine": pki.Admin, "AdminService/Resume": pki.Admin,
	"AdminService/Depose": pki.Admin | pki.Learner, "AdminService/ListCallers": pki.Admin,
	"LedgerService/Execute": pki.Client, "LedgerService/Open": pki.Client, "LedgerService/Transfer": pki.Client,
	"LogService/Submit": pki.Client, "LogService/SubmitStream": pki.Client,
	"LedgerService/GetBalance": readers, "LedgerService/GetHistory": readers, "LedgerService/SeekHistory": readers, "LedgerService/FindTime": readers,
	"LedgerService/ListApprovals": readers,
	"LedgerService/Follow":        readers,
	"LedgerService/CheckBranch":   pki.OfOwner,
	"LedgerService/FindReference": readers, "LedgerService/GetHold": readers, "LedgerService/GetMandate": readers, "LedgerService/GetAsset": readers, "LedgerService/ListAccounts": readers,
	"LogService/Lookup": readers, "LogService/Query": readers,
	// These ask for entry 0, which no client submitted.
	"LogService/GetEntry": nodes | pki.Reader, "LogService/ProveInclusion": nodes | pki.Reader, "LogService/ProveResult": nodes | pki.Reader,
	"LogService/GetCertificate": readers | pki.Admin, "LogService/GetHandovers": readers | pki.Admin, "LogService/ProveConsistency": readers | pki.Admin,
	"StateService/Upgrade": pki.Admin, "StateService/SetBounds": pki.Admin, "StateService/ForgetLearner": pki.Admin, "StateService/ExportState": nodes,
	"LogService/Barrier": readers | pki.Admin, "LogService/Tail": nodes | pki.Reader,
}

var allowedPaths = map[string]pki.Roles{"/metrics": watchers, "/livez": everyone | pki.Notary, "/readyz": everyone | pki.Notary}

func everyMethod() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("tally.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j := range file.Services().Get(i).Methods().Len() {
				methods = append(methods, file.Services().Get(i).Methods().Get(j))
			}
		}
		return true
	})
	return methods
}

// denied sends an empty message, or a GET if method is nil, and reports whether the answer is a denial.
func denied(t *testing.T, client *http.Client, url string, method protoreflect.MethodDescriptor) bool {
	verb, contentType, body := http.MethodPost, "application/json", "{}"
	if method == nil {
		verb, body = http.MethodGet, ""
	} else if method.IsStreamingServer() {
		contentType, body = "application/connect+json", "\x00\x00\x00\x00\x02{}"
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, verb, url, strings.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 100)) // a tail never ends
	return response.StatusCode == http.StatusForbidden || bytes.Contains(start, []byte("permission_denied"))
}

func TestEachRoleIsRefusedAllThatItMayNotDo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	for role := pki.Voter; role != 0; role <<= 1 {
		client := partyWith(t, c, role).Transport(nil).HTTPClient()
		for _, n := range []*testcluster.Node{c.Voters[0], c.Learners[0]} {
			check := func(path string, method protoreflect.MethodDescriptor, roles pki.Roles) {
				if got := denied(t, client, "https://"+n.Address+path, method); roles == 0 || got == roles.Has(role) {
					t.Errorf("%s calling %s on %s: denied is %v, and the roles allowed are %q", role, path, n.Name, got, roles)
				}
			}
			for _, method := range everyMethod() {
				name := string(method.Parent().Name() + "/" + method.Name())
				check("/tally.v1."+name, method, allowed[name])
			}
			for path, roles := range allowedPaths {
				check(path, nil, roles)
			}
		}
	}
}

func partyWith(t *testing.T, c *testcluster.Cluster, role pki.Roles) config.Party {
	name := "only-" + role.String()
	if !role.Has(pki.Server) {
		c.AddUser(name, role)
		_, party := c.Party(name)
		return party
	}
	settings, err := config.ReadNode(c.AddNode(name, role).Dir)
	if err != nil {
		t.Fatal(err)
	}
	party, err := settings.Load()
	if err != nil {
		t.Fatal(err)
	}
	return party
}
