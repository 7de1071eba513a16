package bucket_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	"tally/internal/storage/disk"
)

// The tests here play answers that S3 documents and a healthy server does not give on demand.

const checksumOfABC = "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0="

func mockS3(t *testing.T, handler http.HandlerFunc) bucket.Bucket {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	s3test.SetKeys(t)
	return open(t, "s3://logs/p?endpoint="+server.URL)
}

func TestPutIsSentWholeAgainAfterSlowDown(t *testing.T) {
	var calls atomic.Int32
	b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || string(body) != "abc" || r.Header.Get("X-Amz-Checksum-Sha256") != checksumOfABC {
			t.Errorf("got %q with %v: %v", body, r.Header, err)
		}
		w.Header().Set("ETag", `"x"`)
		switch calls.Add(1) {
		case 1:
			s3test.Refuse(w, http.StatusServiceUnavailable, "SlowDown")
		case 2:
			s3test.Refuse(w, http.StatusInternalServerError, "InternalError")
		}
	})
	if err := b.Put(t.Context(), "a", []byte("abc")); err != nil || calls.Load() != 3 {
		t.Fatalf("%d calls: %v", calls.Load(), err)
	}
}

func TestRefusalsAreNotTakenForMissingObjects(t *testing.T) {
	for code, want := range map[string]string{"AccessDenied": "s3:ListBucket", "InvalidObjectState": "cold storage"} {
		b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) { s3test.Refuse(w, http.StatusForbidden, code) })
		if _, err := b.Get(t.Context(), "a", 0, 1); err == nil || errors.Is(err, bucket.ErrMissing) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", code, err)
		}
	}
}

func TestABodyThatBreaksOffIsAnErrorAndNotAShortObject(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"x"`)
		w.Header().Set("Content-Length", "10")
		_, _ = io.WriteString(w, "abc")
	})
	if got, err := b.Get(t.Context(), "a", 0, 10); err == nil {
		t.Fatalf("got %q", got)
	}
}

func TestListingFollowsEmptyAndUnorderedPages(t *testing.T) {
	pages := map[string]string{
		"":  "<IsTruncated>true</IsTruncated><NextContinuationToken>x</NextContinuationToken><Contents><Key>p/f/2</Key></Contents>",
		"x": "<IsTruncated>true</IsTruncated><NextContinuationToken>y</NextContinuationToken>",
		"y": "<IsTruncated>false</IsTruncated><Contents><Key>p/f/1</Key></Contents>",
	}
	b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult>"+pages[r.URL.Query().Get("continuation-token")]+"</ListBucketResult>")
	})
	if got, err := b.List(t.Context(), "f"); err != nil || !slices.Equal(got, []string{"1", "2"}) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestHoldsComparesBytesWhenTheServerKeepsNoChecksum(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"x"`)
		_, _ = io.WriteString(w, "abc")
	})
	for text, want := range map[string]bool{"abc": true, "abd": false} {
		if held, err := b.Holds(t.Context(), "a", []byte(text)); held != want || err != nil {
			t.Errorf("Holds(%s) = %v, %v", text, held, err)
		}
	}
}

func TestHoldsDownloadsNothingWhenTheChecksumMatches(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead || r.Header.Get("X-Amz-Checksum-Mode") != "ENABLED" {
			t.Errorf("got %s with %v", r.Method, r.Header)
		}
		w.Header().Set("Content-Length", "3")
		w.Header().Set("X-Amz-Checksum-Sha256", checksumOfABC)
	})
	if held, err := b.Holds(t.Context(), "a", []byte("abc")); !held || err != nil {
		t.Fatalf("got %v, %v", held, err)
	}
}

func TestABodyThatBreaksOffIsFetchedAgain(t *testing.T) {
	var breaks atomic.Int64
	b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "3")
		w.Header().Set("ETag", `"x"`)
		if _, _ = io.WriteString(w, "ab"); breaks.Add(-1) < 0 {
			_, _ = io.WriteString(w, "c")
		}
	})
	breaks.Store(2)
	if data, err := b.Get(t.Context(), "part", 0, 3); string(data) != "abc" || err != nil {
		t.Fatalf("got %q, %v", data, err)
	}
	breaks.Store(100)
	if _, err := b.Get(t.Context(), "part", 0, 3); !disk.IsUnreadable(err) || !strings.Contains(err.Error(), "part") {
		t.Fatalf("one that always breaks off gives %v", err)
	}
}
