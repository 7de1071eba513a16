// Package s3test runs a real S3 server, SeaweedFS, on the loopback address for a test.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/gofrs/flock"

	"tally/internal/testing/kit/testprogram"
)

// Bucket is the one bucket that the server has.
const Bucket = "tally-test"

const accessKey, secretKey = "test-key", "test-secret"

// Isolate leaves the SDK no source of credentials for the rest of the test: no variable, file or metadata service.
func Isolate(t testing.TB) {
	t.Helper()
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
}

// SetKeys puts the server's keys in the environment for the rest of the test.
func SetKeys(t testing.TB) {
	t.Helper()
	Isolate(t)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
}

// Start returns the location of an empty archive on a new server.
func Start(t testing.TB) string {
	t.Helper()
	weed := testprogram.Find(t, "weed")
	SetKeys(t) // The server takes its admin's keys from the same variables.
	dir, ports := t.TempDir(), freePorts(t, 8)
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.ip.bind=127.0.0.1",
		"-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=2048",
		"-volume.max=32", "-volume.minFreeSpace=0",
	}
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*i+1]))
	}
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	if err != nil {
		t.Fatal(err)
	}
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir, server.Stderr = dir, log
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = server.Wait(), log.Close() })
	endpoint := fmt.Sprintf("http://127.0.0.1:%d", ports[0])
	if err := createBucket(t.Context(), endpoint); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, output)
	}
	return "s3://" + Bucket + "/archive?endpoint=" + endpoint
}

// freePorts returns n ports from below the range that the kernel hands out, where another test's connection
// could take one before the server does. It holds the port before them, which keeps other callers away.
// It holds a lock in /tmp too: the server has sockets there that are named by its ports, and other network namespaces share them.
func freePorts(t testing.TB, n int) (ports []int) {
	t.Helper()
	const low, high = 15_000, 16_000 // Some hosts hand out ports from 16,384 on.
	listen := func(port int) (net.Listener, error) {
		return new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprintf("127.0.0.1:%d", port))
	}
	for first := low; first+n < high; first += n + 1 {
		lock := flock.New(fmt.Sprintf("/tmp/tally-s3test-%d.lock", first))
		if locked, _ := lock.TryLock(); !locked { // If it is another user's file, the sockets are theirs too.
			continue
		}
		t.Cleanup(func() { _ = lock.Close() })
		claim, err := listen(first)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = claim.Close() })
		ports = nil
		for port := first + 1; port <= first+n; port++ {
			if probe, err := listen(port); err == nil && probe.Close() == nil {
				ports = append(ports, port)
			}
		}
		if len(ports) == n {
			return ports
		}
	}
	t.Fatalf("no %d free ports in a row between %d and %d", n, low, high)
	return nil
}

func createBucket(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
	// The server answers well before its volumes are ready, so wait for a write.
	for {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(Bucket)})
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(Bucket), Key: aws.String("ready"), Body: bytes.NewReader(make([]byte, 1<<20))})
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
