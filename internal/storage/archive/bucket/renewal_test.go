package bucket_test

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"tally/internal/storage/archive/s3test"
	testkit "tally/internal/testing/kit"
)

func TestAProfileIsReadAgainOnceItsKeysAreRefused(t *testing.T) {
	s3test.Isolate(t)
	profile, mock := filepath.Join(t.TempDir(), "credentials"), s3test.NewMock(t)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", profile)
	write := func(key string) {
		testkit.Must(t, os.WriteFile(profile, []byte("[default]\naws_secret_access_key=s\naws_access_key_id="+key+"\n"), 0o600))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), "=expired/") {
			s3test.Refuse(w, http.StatusBadRequest, "ExpiredToken")
			return
		}
		mock.ServeHTTP(w, r)
	}))
	defer server.Close()
	write("expired")
	b := open(t, "s3://"+s3test.Bucket+"/archive?endpoint="+server.URL)
	if b.Put(t.Context(), "a", []byte("abc")) == nil {
		t.Fatal("the expired keys were taken")
	}
	write("renewed")
	testkit.Must(t, b.Put(t.Context(), "a", []byte("abc")))
}

// Under HTTP/2 the next try would share the connection of one that was given up.
func TestRequestsToS3ShareNoConnection(t *testing.T) {
	s3test.SetKeys(t)
	var version atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"x"`)
		version.Store(int64(r.ProtoMajor))
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}, MinVersion: tls.VersionTLS12}
	server.StartTLS()
	defer server.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	testkit.Must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", authority)
	testkit.Must(t, open(t, "s3://"+s3test.Bucket+"/archive?endpoint="+server.URL).Put(t.Context(), "a", []byte("abc")))
	if version.Load() != 1 {
		t.Fatalf("it spoke HTTP/%d", version.Load())
	}
}

func TestAProfileIsReadOnceItIsWrittenOrItsSecretIsCorrected(t *testing.T) {
	s3test.Isolate(t)
	profile := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", profile)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"x"`); !isSignedWith(r, "right") {
			s3test.Refuse(w, http.StatusForbidden, "SignatureDoesNotMatch")
		}
	}))
	defer server.Close()
	b := open(t, "s3://"+s3test.Bucket+"/archive?endpoint="+server.URL)
	for _, secret := range []string{"", "mistyped", "right"} {
		if secret != "" {
			testkit.Must(t, os.WriteFile(profile, []byte("[default]\naws_access_key_id=k\naws_secret_access_key="+secret+"\n"), 0o600))
		}
		if _, err := b.Get(t.Context(), "a", 0, 1); (err == nil) != (secret == "right") {
			t.Fatalf("with the secret %q: %v", secret, err)
		}
	}
}

// isSignedWith signs the headers that a request has signed, and compares.
func isSignedWith(r *http.Request, secret string) bool {
	_, signed, _ := strings.Cut(r.Header.Get("Authorization"), "SignedHeaders=")
	signed, _, _ = strings.Cut(signed, ",")
	again := &http.Request{Method: r.Method, URL: r.URL, Host: r.Host, Header: http.Header{}}
	for name := range strings.SplitSeq(signed, ";") {
		if name != "host" {
			again.Header.Set(name, r.Header.Get(name))
		}
	}
	at, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")) // Any other time gives another signature.
	err := v4.NewSigner().SignHTTP(r.Context(), aws.Credentials{AccessKeyID: "k", SecretAccessKey: secret}, again, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", at)
	return err == nil && again.Header.Get("Authorization") == r.Header.Get("Authorization")
}
