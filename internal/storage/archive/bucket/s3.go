package bucket

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

// A request that hangs is given up after attemptTimeout. The SDK tries again after that,
// after a broken connection, and after 500, 502, 503 (SlowDown) and 504.
const (
	attemptTimeout = time.Minute
	maxAttempts    = 4
	maxBackoff     = 2 * time.Second
)

type s3Bucket struct {
	client *s3.Client
	bucket *string
	prefix string
}

// openS3 builds the client from the location and three variables alone. The SDK's default
// chain of credentials is left out, because it ends by asking the network's metadata address.
func openS3(location string) (*s3Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || u.User != nil {
		// The location is not repeated, since it may hold a secret.
		return nil, errors.New("an S3 location is s3://BUCKET/PREFIX?region=REGION&endpoint=URL, with no keys in it")
	}
	options := s3.Options{
		Region:     os.Getenv("AWS_REGION"),
		HTTPClient: awshttp.NewBuildableClient().WithTimeout(attemptTimeout),
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.MaxBackoff = maxAttempts, maxBackoff
		}),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if err := applyQuery(&options, u.RawQuery); err != nil {
		return nil, err
	}
	keys := aws.Credentials{
		AccessKeyID:     os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken:    os.Getenv("AWS_SESSION_TOKEN"),
	}
	if !keys.HasKeys() {
		return nil, errors.New("an S3 archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil })
	return &s3Bucket{client: s3.New(options), bucket: &u.Host, prefix: strings.Trim(u.Path, "/")}, nil
}

func applyQuery(options *s3.Options, raw string) error {
	query, err := url.ParseQuery(raw)
	if err != nil {
		return fmt.Errorf("the S3 location's options: %w", err)
	}
	for name := range query {
		value := query.Get(name)
		switch name {
		case "region":
			options.Region = value
		case "endpoint":
			if !strings.HasPrefix(value, "https://") && !strings.HasPrefix(value, "http://") {
				return fmt.Errorf("the S3 endpoint %q must start with https:// or http://", value)
			}
			options.BaseEndpoint, options.UsePathStyle = &value, true
		default:
			return fmt.Errorf("the S3 location has the unknown option %q; there are region and endpoint", name)
		}
	}
	if options.Region == "" {
		if options.BaseEndpoint == nil {
			return errors.New("the S3 location needs ?region=REGION, or ?endpoint=URL for a server other than Amazon's")
		}
		options.Region = "us-east-1" // Requests are signed for a region, which other servers mostly ignore.
	}
	return nil
}

func (b *s3Bucket) key(name string) *string { return aws.String(path.Join(b.prefix, name)) }

func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// Put sends the checksum along, so the server refuses bytes that changed on the way.
func (b *s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: b.bucket, Key: b.key(name), Body: bytes.NewReader(data), ChecksumSHA256: aws.String(checksum(data)),
	})
	return err
}

// Holds compares the checksum that the server verified at upload, which spares every other
// node a download. With a server that keeps none, it compares the bytes.
func (b *s3Bucket) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	head, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{
		Bucket: b.bucket, Key: b.key(name), ChecksumMode: types.ChecksumModeEnabled,
	})
	var response *awshttp.ResponseError
	switch {
	case errors.As(err, &response) && response.HTTPStatusCode() == http.StatusNotFound:
		return false, nil
	case err != nil:
		return false, err
	case aws.ToInt64(head.ContentLength) != int64(len(data)):
		return false, nil
	case aws.ToString(head.ChecksumSHA256) == checksum(data):
		return true, nil
	}
	stored, err := b.Get(ctx, name, 0, int64(len(data)))
	return err == nil && bytes.Equal(stored, data), err
}

func (b *s3Bucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if length <= 0 {
		return nil, nil // HTTP has no empty range.
	}
	out, err := b.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: b.bucket, Key: b.key(name), Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	var refusal smithy.APIError
	if errors.As(err, &refusal) {
		switch refusal.ErrorCode() {
		case "NoSuchKey":
			return nil, fmt.Errorf("%s: %w", name, ErrMissing)
		case "InvalidRange":
			return nil, nil
		case "AccessDenied":
			// Without s3:ListBucket, S3 says this of missing objects too. It is never taken for "missing".
			return nil, fmt.Errorf("the archive's keys need s3:GetObject, s3:PutObject and s3:ListBucket: %w", err)
		case "InvalidObjectState":
			return nil, fmt.Errorf("%s is in cold storage, so restore it first: %w", name, err)
		}
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = out.Body.Close() }()
	return io.ReadAll(io.LimitReader(out.Body, length))
}

func (b *s3Bucket) List(ctx context.Context, folder string) ([]string, error) {
	prefix := strings.TrimPrefix(*b.key(folder)+"/", "/")
	pages := s3.NewListObjectsV2Paginator(b.client,
		&s3.ListObjectsV2Input{Bucket: b.bucket, Prefix: &prefix, Delimiter: aws.String("/")},
		func(o *s3.ListObjectsV2PaginatorOptions) { o.StopOnDuplicateToken = true })
	var names []string
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			if key := aws.ToString(object.Key); key != prefix {
				names = append(names, path.Base(key))
			}
		}
		for _, inner := range page.CommonPrefixes {
			names = append(names, path.Base(aws.ToString(inner.Prefix)))
		}
	}
	slices.Sort(names) // Directory buckets list in no order.
	return names, nil
}
