package bucket_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	testkit "tally/internal/testing/kit"
)

func open(t *testing.T, location string) bucket.Bucket {
	t.Helper()
	b, err := bucket.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestFolder(t *testing.T) { checkContract(t, open(t, t.TempDir()), 20) }

func TestSeaweedFS(t *testing.T) {
	location := s3test.Start(t)
	checkContract(t, open(t, location), 1100) // More than one page of a listing.

	t.Run("a missing bucket is not a missing object", func(t *testing.T) {
		b := open(t, strings.Replace(location, s3test.Bucket, "other-bucket", 1))
		if _, err := b.Get(t.Context(), "a/b", 0, 1); err == nil || errors.Is(err, bucket.ErrMissing) {
			t.Fatalf("got %v", err)
		}
	})
	t.Run("a wrong key is not a missing object", func(t *testing.T) {
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		b := open(t, location)
		if _, err := b.Get(t.Context(), "a/none", 0, 1); err == nil || errors.Is(err, bucket.ErrMissing) {
			t.Fatalf("Get: %v", err)
		}
		if held, err := b.Holds(t.Context(), "a/none", []byte("x")); held || err == nil {
			t.Fatalf("Holds: %v, %v", held, err)
		}
	})
}

func checkContract(t *testing.T, b bucket.Bucket, objects int) {
	t.Helper()
	ctx, data := t.Context(), []byte("0123456789")
	if _, err := b.Get(ctx, "a/b", 0, 4); !errors.Is(err, bucket.ErrMissing) {
		t.Fatalf("a missing object gave %v", err)
	}
	if held, err := b.Holds(ctx, "a/b", data); held || err != nil {
		t.Fatalf("a missing object is held: %v, %v", held, err)
	}
	if err := errors.Join(b.Create(ctx, "a/b", []byte("old")), b.Put(ctx, "a/b", data)); err != nil {
		t.Fatal(err)
	}
	if err := b.Create(ctx, "a/b", []byte("late")); !errors.Is(err, bucket.ErrExists) {
		t.Fatalf("creating an object again gave %v", err)
	}
	for text, want := range map[string]bool{"0123456789": true, "0123456780": false, "012345678": false, "01234567890": false} {
		if held, err := b.Holds(ctx, "a/b", []byte(text)); held != want || err != nil {
			t.Errorf("Holds(%s) = %v, %v", text, held, err)
		}
	}
	for _, r := range [][2]int64{{0, 10}, {3, 4}, {8, 100}, {10, 1}, {50, 1}, {2, 0}} {
		got, err := b.Get(ctx, "a/b", r[0], r[1])
		if want := data[min(r[0], 10):min(r[0]+r[1], 10)]; err != nil || !bytes.Equal(got, want) {
			t.Errorf("Get%v = %q, %v; want %q", r, got, err, want)
		}
	}
	checkListing(t, b, objects)
}

func checkListing(t *testing.T, b bucket.Bucket, objects int) {
	t.Helper()
	var want []string
	var puts errgroup.Group
	puts.SetLimit(8)
	for i := range objects {
		name := fmt.Sprintf("%05d", i)
		want = append(want, name)
		if i%7 == 0 {
			name += "/inner"
		}
		puts.Go(func() error { return b.Put(t.Context(), "many/"+name, []byte(name)) })
	}
	if err := puts.Wait(); err != nil {
		t.Fatal(err)
	}
	if got, err := b.List(t.Context(), "many"); err != nil || !slices.Equal(got, want) {
		t.Errorf("listed %d names of %d: %v", len(got), len(want), err)
	}
	if got, err := b.List(t.Context(), "man"); err != nil || len(got) != 0 {
		t.Errorf("a missing folder lists %v, %v", got, err)
	}
}

func TestAnUnmountedFolderIsNeitherCreatedNorEmpty(t *testing.T) {
	root := filepath.Join(t.TempDir(), "volume")
	b := open(t, root)
	_, getErr := b.Get(t.Context(), "a/b", 0, 1)
	_, listErr := b.List(t.Context(), "a")
	for _, err := range []error{b.Put(t.Context(), "a/b", []byte("x")), getErr, listErr} {
		if err == nil || errors.Is(err, bucket.ErrMissing) || !strings.Contains(err.Error(), "create or mount") {
			t.Errorf("got %v", err)
		}
	}
	if _, err := os.Stat(root); err == nil {
		t.Error("the folder was created")
	}
}

func TestBadLocationsAreNamed(t *testing.T) {
	s3test.SetKeys(t)
	t.Setenv("AWS_REGION", "")
	for location, want := range map[string]string{
		"":                         "neither a folder",
		"gs://b/p":                 "neither a folder",
		"s3:///p":                  "s3://BUCKET",
		"s3://id:secret@b/p":       "no keys in it",
		"s3://b/p":                 "?region=",
		"s3://b/p?regoin=x":        `"regoin"`,
		"s3://b/p?endpoint=host:1": "https://",
	} {
		if _, err := bucket.Open(location); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", location, err, want)
		}
	}
}

// The location has no region, so that it can never be opened as one of Amazon's.
func TestAnEndpointOutsideTheLocationIsRefused(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	profile := filepath.Join(t.TempDir(), "config")
	testkit.Must(t, os.WriteFile(profile, []byte("[default]\nendpoint_url = "+server.URL+"\n"), 0o600))
	for variable, value := range map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_ENDPOINT_URL_S3": server.URL, "AWS_CONFIG_FILE": profile} {
		t.Run(variable, func(t *testing.T) {
			s3test.SetKeys(t)
			t.Setenv(variable, value)
			open(t, "s3://b/p?endpoint="+server.URL)
			for ignore, want := range map[string]string{"false": "names an endpoint", "true": "?region="} {
				t.Setenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", ignore)
				if _, err := bucket.Open("s3://b/p"); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("got %v, want %q", err, want)
				}
			}
		})
	}
}
