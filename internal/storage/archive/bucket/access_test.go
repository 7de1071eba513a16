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
	testkit "tally/internal/testing/kit"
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
