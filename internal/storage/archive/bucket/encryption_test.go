package bucket_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestABucketThatDemandsAnEncryptionHeaderCanBeWritten(t *testing.T) {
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
	for _, bad := range []string{"encryption=aes256", "kms_key=1", "encryption=AES256&kms_key=1", "encryption=AES256&encryption=aws:kms"} {
		if _, err := bucket.Open(location + "&" + bad); err == nil {
			t.Errorf("%s is accepted", bad)
		}
	}
	if _, err := bucket.Open("s3://" + s3test.Bucket + "/log&encryption=AES256?endpoint=" + server.URL); err == nil {
		t.Error("an option is taken for a part of the prefix")
	}
}
