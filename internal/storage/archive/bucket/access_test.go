package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// Every source of credentials here is a mock on the loopback address, and the metadata service is switched off.

func TestARoleIsAssumedAndItsCredentialsAreRenewed(t *testing.T) {
	s3test.Isolate(t)
	var issued atomic.Int32
	sts := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>temporary-%d</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`,
			issued.Add(1), time.Now().Add(2*time.Second).UTC().Format(time.RFC3339))
	}))
	defer sts.Close()
	token := filepath.Join(t.TempDir(), "token")
	testkit.Must(t, os.WriteFile(token, []byte("a mock's token"), 0o600))
	t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/archive")
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", token)
	t.Setenv("AWS_ENDPOINT_URL_STS", sts.URL)

	server := s3test.NewMock(t)
	b := open(t, server.Location)
	if issued.Load() > 0 {
		t.Fatal("opening asked for credentials")
	}
	for deadline := time.Now().Add(2 * time.Minute); server.Requests("temporary-2") == 0; time.Sleep(20 * time.Millisecond) {
		testkit.Must(t, b.Put(t.Context(), "a", []byte("abc")))
		if time.Now().After(deadline) {
			t.Fatalf("%d credentials were issued, and the first signed %d requests", issued.Load(), server.Requests("temporary-1"))
		}
	}
}

func TestWithNoCredentialsTheErrorSaysSo(t *testing.T) {
	s3test.Isolate(t)
	_, err := open(t, s3test.NewMock(t).Location).Get(t.Context(), "a", 0, 1)
	if err == nil || errors.Is(err, bucket.ErrMissing) || !strings.Contains(err.Error(), "credentials") {
		t.Fatalf("got %v", err)
	}
}

func TestTheProxyCarriesEveryRequest(t *testing.T) {
	s3test.SetKeys(t)
	refusal := errors.New("the proxy is down")
	var down atomic.Bool
	proxy := func(ctx context.Context, network, address string) (net.Conn, error) {
		if down.Load() {
			return nil, refusal
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	location := s3test.NewMock(t).Location
	testkit.Must(t, logtest.Must(bucket.OpenVia(location, proxy)).Put(t.Context(), "a", []byte("abc")))
	down.Store(true)
	if _, err := logtest.Must(bucket.OpenVia(location, proxy)).Get(t.Context(), "a", 0, 3); !errors.Is(err, refusal) {
		t.Fatalf("got %v", err)
	}
}

func TestEveryCallNamesTheServersOwnError(t *testing.T) {
	for code, status := range map[string]int{"ExpiredToken": http.StatusBadRequest, "AccessDenied": http.StatusForbidden} {
		b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) { s3test.Refuse(w, status, code) })
		_, holds := b.Holds(t.Context(), "a", []byte("abc"))
		_, list := b.List(t.Context(), "a")
		for _, err := range []error{holds, list, b.Create(t.Context(), "a", []byte("abc"))} {
			if err == nil || !strings.Contains(err.Error(), code) || code == "AccessDenied" && !strings.Contains(err.Error(), "s3:ListBucket") {
				t.Errorf("%s gave %v", code, err)
			}
		}
	}
}

func TestCreateIsConditional(t *testing.T) {
	s3test.SetKeys(t)
	b := open(t, s3test.NewMock(t).Location)
	testkit.Must(t, b.Create(t.Context(), "a", []byte("abc")))
	if err := b.Create(t.Context(), "a", []byte("abc")); !errors.Is(err, bucket.ErrExists) {
		t.Fatalf("a second write gave %v", err)
	}
}

func TestABucketThatDemandsEncryptionGetsItsHeaders(t *testing.T) {
	s3test.SetKeys(t)
	const key = "arn:aws:kms:eu-central-1:123456789012:key/1"
	mock := s3test.NewMock(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked := r.Header.Get("X-Amz-Server-Side-Encryption") == "aws:kms" && r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") == key
		if asked != (r.Method == http.MethodPut) { // S3 refuses a read that has them.
			s3test.Refuse(w, http.StatusForbidden, "AccessDenied")
			return
		}
		mock.ServeHTTP(w, r)
	}))
	defer server.Close()
	location := "s3://" + s3test.Bucket + "?endpoint=" + server.URL
	if err := open(t, location).Create(t.Context(), "a", []byte("abc")); err == nil || !strings.Contains(err.Error(), "encryption=aws:kms") {
		t.Errorf("with no option: %v", err)
	}
	b := open(t, location+"&encryption=aws:kms&kms_key="+key)
	testkit.Must(t, errors.Join(b.Create(t.Context(), "a", []byte("abc")), b.Put(t.Context(), "a", []byte("abc"))))
	logtest.Must(b.Get(t.Context(), "a", 0, 3))
	for _, bad := range []string{"encryption=aes256", "kms_key=1", "encryption=AES256&kms_key=1", "addressing=virtual", "encryption=AES256&encryption=aws:kms"} {
		if _, err := bucket.OpenVia(location+"&"+bad, nil); err == nil {
			t.Errorf("%s is accepted", bad)
		}
	}
	if _, err := bucket.Open("s3://" + s3test.Bucket + "/log&encryption=AES256?endpoint=" + server.URL); err == nil {
		t.Error("an option is taken for a part of the prefix")
	}
}

func TestAProxyLeadsToTheBucketsOwnHostAndNotToTheAgentOfItsKeys(t *testing.T) {
	s3test.Isolate(t)
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, `{"AccessKeyId": "agent", "SecretAccessKey": "s"}`)
	}))
	defer agent.Close()
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.URL)
	_, server, _ := strings.Cut(s3test.NewMock(t).Location, "endpoint=http://")
	proxy := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != "logs.s3.invalid:80" {
			return nil, errors.New("the proxy does not reach " + address)
		}
		return new(net.Dialer).DialContext(ctx, network, server)
	}
	testkit.Must(t, logtest.Must(bucket.OpenVia("s3://logs?endpoint=http://s3.invalid&addressing=host", proxy)).Put(t.Context(), "a", []byte("abc")))
}
