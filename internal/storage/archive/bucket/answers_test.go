package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

// The tests here play servers and proxies that answer with less than was asked for, or with something else.

func TestAListingThatMayBeIncompleteIsAnError(t *testing.T) {
	const first = "<Contents><Key>p/f/1</Key></Contents>"
	page := func(body string) string { return "<ListBucketResult>" + body + "</ListBucketResult>" }
	for name, answer := range map[string]string{
		"no token":          page("<IsTruncated>true</IsTruncated>" + first),
		"an empty token":    page("<IsTruncated>true</IsTruncated><NextContinuationToken/>" + first),
		"the same token":    page("<IsTruncated>true</IsTruncated><NextContinuationToken>x</NextContinuationToken>" + first),
		"the first version": page("<IsTruncated>true</IsTruncated><NextMarker>p/f/1</NextMarker>" + first),
		"no body":           "",
		"a proxy's page":    "<html><body>Back soon</body></html>",
		"half a body":       "<ListBucketResult><IsTruncated>false</IsTruncated>" + first,
		"another folder":    page("<IsTruncated>false</IsTruncated><Contents><Key>p/g/1</Key></Contents>"),
	} {
		b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) })
		if got, err := b.List(t.Context(), "f"); err == nil || errors.Is(err, bucket.ErrMissing) {
			t.Errorf("%s gives %q, %v", name, got, err)
		}
	}
}

func TestAListingThatIgnoresTheDelimiterNamesEachFolderOnce(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated>"+
			"<Contents><Key>p/f/a/1</Key></Contents><Contents><Key>p/f/a/2</Key></Contents><Contents><Key>p/f/b</Key></Contents></ListBucketResult>")
	})
	if got, err := b.List(t.Context(), "f"); err != nil || !slices.Equal(got, []string{"a", "b"}) {
		t.Fatalf("got %q, %v", got, err)
	}
}

const digits = "0123456789"

// serveRange answers with the bytes that choose picks, given those that were asked for.
func serveRange(choose func(first, last int) (int, int)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
			first, last = choose(first, last)
			r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, last))
		}
		if first >= len(digits) {
			s3test.Refuse(w, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(digits))
	}
}

func TestEveryRangeIsReadHoweverTheServerRoundsIt(t *testing.T) {
	for name, server := range map[string]http.HandlerFunc{
		"exactly":     serveRange(func(first, last int) (int, int) { return first, last }),
		"in blocks":   serveRange(func(first, last int) (int, int) { return first / 4 * 4, last | 3 }),
		"two at most": serveRange(func(first, last int) (int, int) { return first, min(last, first+1) }),
		"only within the object": serveRange(func(first, last int) (int, int) {
			if last >= len(digits) {
				return last, last
			}
			return first, last
		}),
		"not at all": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `"x"`)
			_, _ = io.WriteString(w, digits)
		},
	} {
		b := mockS3(t, server)
		for offset := range len(digits) + 2 {
			for _, length := range []int{1, 3, 20} {
				want := digits[min(offset, len(digits)):min(offset+length, len(digits))]
				if got, err := b.Get(t.Context(), "a", int64(offset), int64(length)); err != nil || string(got) != want {
					t.Errorf("%s: %d bytes from %d are %q, %v", name, length, offset, got, err)
				}
			}
		}
	}
}

func TestAnAnswerThatIsNotTheObjectSaysNothingOfIt(t *testing.T) {
	partial := func(contentRange, encoding, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", contentRange)
			w.Header().Set("Content-Encoding", encoding)
			w.WriteHeader(http.StatusPartialContent)
			_, _ = io.WriteString(w, body)
		}
	}
	for name, server := range map[string]http.HandlerFunc{
		"a proxy's page":   func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>Back soon</html>") },
		"no content":       func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
		"a proxy's 404":    http.NotFound,
		"a proxy's 503":    func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"a later range":    partial("bytes 4-9/10", "", "456789"),
		"an earlier range": partial("bytes 0-1/10", "", "01"),
		"an unnamed range": partial("", "", "234"),
		"compressed":       partial("bytes 2-4/10", "gzip", "\x1f\x8b\x08"),
	} {
		got, err := mockS3(t, server).Get(t.Context(), "a", 2, 3)
		if err == nil || errors.Is(err, bucket.ErrMissing) || disk.IsUnreadable(err) {
			t.Errorf("%s gives %q, %v", name, got, err)
		}
	}
}

func TestABodyThatEndsEarlyWithNoLengthIsNotAShortObject(t *testing.T) {
	for _, header := range []string{"206 Partial Content\r\nContent-Range: bytes 0-9/10", "200 OK\r\nETag: x"} {
		b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodHead {
				w.Header().Set("Content-Length", "10")
				return
			}
			conn, _, _ := http.NewResponseController(w).Hijack()
			_, _ = io.WriteString(conn, "HTTP/1.0 "+header+"\r\n\r\n012")
			_ = conn.Close()
		})
		if got, err := b.Get(t.Context(), "a", 0, 10); err == nil {
			t.Errorf("%q gives %q", header, got)
		}
	}
}

func TestAWriteThatOnlyAProxyAcknowledgesIsAnError(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>Back soon</html>") })
	if b.Put(t.Context(), "a", []byte("abc")) == nil || b.Create(t.Context(), "a", []byte("abc")) == nil {
		t.Fatal("a write succeeded")
	}
}

func TestAConditionalWriteIsRepeatedAfterAConflict(t *testing.T) {
	var calls atomic.Int32
	b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"x"`); calls.Add(1) == 1 || r.Header.Get("If-None-Match") != "*" {
			s3test.Refuse(w, http.StatusConflict, "ConditionalRequestConflict")
		}
	})
	testkit.Must(t, b.Create(t.Context(), "a", []byte("abc")))
}

func TestNoHeaderThatAProxyMayChangeIsSigned(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		_, signed, _ := strings.Cut(r.Header.Get("Authorization"), "SignedHeaders=")
		signed, _, _ = strings.Cut(signed, ",")
		for name := range strings.SplitSeq(signed, ";") {
			if name != "host" && name != "content-type" && !strings.HasPrefix(name, "x-amz-") {
				t.Errorf("a %s signs %q", r.Method, name)
			}
		}
		if r.Header.Get("Accept-Encoding") != "identity" || r.Method == http.MethodPut && (r.ContentLength != 3 || !strings.Contains(signed, "x-amz-checksum-sha256")) {
			t.Errorf("a %s of %d bytes has %v", r.Method, r.ContentLength, r.Header)
		}
		s3test.Refuse(w, http.StatusNotFound, "NoSuchKey")
	})
	_ = b.Create(t.Context(), "a", []byte("abc"))
	_, _ = b.Get(t.Context(), "a", 1, 1)
	_, _ = b.List(t.Context(), "a")
}
