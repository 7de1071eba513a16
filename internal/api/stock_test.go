package api_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func postJSON(t *testing.T, c *testcluster.Cluster, procedure string, body []byte, headers ...string) (status int, answer string) {
	t.Helper()
	_, party := c.Party("admin")
	request, err := http.NewRequestWithContext(c.Context(), http.MethodPost, "https://"+c.Voters[0].Address+procedure, bytes.NewReader(body))
	testkit.Must(t, err)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := party.Transport(nil).HTTPClient().Do(request)
	testkit.Must(t, err)
	defer response.Body.Close()
	raw, err := io.ReadAll(response.Body)
	testkit.Must(t, err)
	return response.StatusCode, string(raw)
}

func gzipped(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write(data)
	_ = w.Close()
	return out.Bytes()
}

func TestStockClientsFitIn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"mallory"}})
	_, party := c.Party("admin")
	grpc := func(via *transport.Transport) tallyv1connect.LogServiceClient {
		return tallyv1connect.NewLogServiceClient(connect.NewClient(
			connecthttp.NewTransport(via.HTTPClient(), "https://"+c.Voters[0].Address, connecthttp.WithGRPC(), connecthttp.WithSendGzip())))
	}
	id := client.NewID().String()
	saved, err := grpc(party.Transport(nil)).Submit(c.Context(), &tallyv1.SubmitRequest{Command: &tallyv1.Command{Id: id, Opaque: true, Attachment: make([]byte, 500_000)}})
	testkit.Must(t, err)
	stranger := transport.New(transport.Config{Credentials: party.Credentials, Cluster: "another"})
	if _, err := grpc(stranger).GetCertificate(c.Context(), &tallyv1.GetCertificateRequest{}); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a caller of another cluster got %v", err)
	}

	until, _ := json.Marshal(map[string]uint64{"until": saved.GetEntry().GetIndex() + 1})
	for _, try := range []struct {
		procedure, body, want string
		gzip                  bool
		status                int
	}{
		{tallyv1connect.LogServiceLookupProcedure, `{"id": "` + id + `"}`, id, true, 200},
		{tallyv1connect.LogServiceLookupProcedure, strings.Repeat(" ", 50<<20), "resource_exhausted", true, 429},
		{tallyv1connect.LogServiceTailProcedure, string(until), id, false, 200},
		{tallyv1connect.LogServiceTailProcedure, string(until), id, true, 200},
		{tallyv1connect.LogServiceTailProcedure, `{"form": 1}`, "invalid_argument", false, 400},
		{"/grpc.health.v1.Health/Check", `{}`, `"SERVING"`, false, 200},
		{"/grpc.health.v1.Health/Check", `{"service": "tally.v1.LogService"}`, `"SERVING"`, false, 200},
		{"/grpc.health.v1.Health/List", `{}`, `"liveness"`, false, 200},
		{"/grpc.health.v1.Health/Check", `{"service": "other"}`, "not_found", false, 404},
	} {
		body, headers := []byte(try.body), []string(nil)
		if try.gzip {
			body, headers = gzipped(body), []string{"Content-Encoding", "gzip"}
		}
		status, answer := postJSON(t, c, try.procedure, body, headers...)
		if status != try.status || !strings.Contains(answer, try.want) {
			t.Errorf("%s %.40q: got %d %.300s", try.procedure, try.body, status, answer)
		}
		for line := range strings.Lines(answer) {
			if !json.Valid([]byte(line)) {
				t.Errorf("%s: a line is no JSON: %.100s", try.procedure, line)
			}
		}
	}
	if _, answer := postJSON(t, c, tallyv1connect.LogServiceGetCertificateProcedure, []byte(`{"freshness": {"minIndex": 1000000}}`), "Connect-Timeout-Ms", "50"); !strings.Contains(answer, "deadline_exceeded") {
		t.Errorf("a call that ran out of time got %s", answer)
	}

	c.MustRun("credentials", "--dir", c.Dir, "revoke", "mallory")
	certificates, err := os.ReadFile(filepath.Join(c.UserDir("admin"), pki.CertificatesFile))
	testkit.Must(t, err)
	if block, rest := pem.Decode(certificates); block == nil || block.Type != "CERTIFICATE" || len(rest) > 0 {
		t.Errorf("%s holds more than the CA's certificate:\n%s", pki.CertificatesFile, certificates)
	}
}

func TestGrpcurlFindsTheHealthService(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	call := program(t, c, "grpcurl", func(address, _ string) []string {
		return []string{"-cacert", pki.CertificatesFile, "-cert", "credential.pem", "-key", "credential.pem", "-d", "@", address, "grpc.health.v1.Health/Check"}
	})
	expect := func(service, want string) {
		c.Await(func() error {
			if got := call(c.Voters[0], "", `{"service": "`+service+`"}`); !strings.Contains(got, want) {
				return connect.NewError(connect.CodeUnknown, got)
			}
			return nil
		})
	}
	expect("", `"SERVING"`)
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	expect("", `"NOT_SERVING"`)
	expect("liveness", `"SERVING"`)
}
