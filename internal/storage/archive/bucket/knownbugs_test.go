//go:build knownbugs

package bucket_test

import (
	"net/http"
	"testing"

	"tally/internal/storage/archive/s3test"
	"tally/internal/testing/knownbugs"
)

// No option of a location asks for the header. Give it here, once one does.
func TestABucketThatDemandsAnEncryptionHeaderCanBeWritten(t *testing.T) {
	b := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"x"`)
		if r.Header.Get("X-Amz-Server-Side-Encryption") == "" {
			s3test.Refuse(w, http.StatusForbidden, "AccessDenied")
		}
	})
	if err := b.Put(t.Context(), "a", []byte("abc")); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}
