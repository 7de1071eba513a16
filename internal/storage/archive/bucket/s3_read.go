package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Callers take short or other bytes for damage, and a short listing for a loss or for the archive's end.
// So each answer must itself show that it is the one asked for, and whole.

var errBrokeOff = errors.New("the server's answer broke off")

// unfit is an answer that says nothing of the object or folder.
func unfit(name, format string, args ...any) error {
	return fmt.Errorf("%s: the S3 server, or a proxy before it, does not answer as S3 does: %s", name, fmt.Sprintf(format, args...))
}

// Get takes an object for unreadable if every try of it breaks off or meets a server's error, as one with bad bytes does.
// A server in trouble looks the same, so that is only a suspicion. A server that is busy or away says nothing of the object.
func (b *s3Bucket) Get(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	for range maxAttempts { // The SDK's own tries end where the body begins.
		if data, err = b.get(ctx, name, offset, offset+length); !errors.Is(err, errBrokeOff) || ctx.Err() != nil {
			break
		}
	}
	status := statusOf(err)
	failed := status >= http.StatusInternalServerError && status != http.StatusServiceUnavailable && status != http.StatusGatewayTimeout
	if failed || errors.Is(err, errBrokeOff) && (errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)) {
		return nil, fmt.Errorf("%s: %w: %w", name, syscall.EIO, err)
	} else if errors.Is(err, errBrokeOff) {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return data, err
}

// get asks until it has the bytes from one offset up to another, or the object is shown to end before that.
func (b *s3Bucket) get(ctx context.Context, name string, from, to int64) (data []byte, _ error) {
	for from < to {
		piece, size, err := b.getPiece(ctx, name, from, to)
		if err == nil && size < 0 && from+int64(len(piece)) < to {
			size, err = b.size(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		if shorter := size >= 0 && size < to; shorter {
			to = size
		} else if len(piece) == 0 {
			return nil, unfit(name, "it gives nothing from byte %d of %d", from, size)
		}
		if from += int64(len(piece)); data == nil {
			data = piece
		} else {
			data = append(data, piece...)
		}
	}
	return data, nil
}

// getPiece makes one request. It returns what the answer has of a range, from its start, and the object's size or -1.
func (b *s3Bucket) getPiece(ctx context.Context, name string, from, to int64) (piece []byte, size int64, _ error) {
	out, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: b.key(name), Range: aws.String(fmt.Sprintf("bytes=%d-%d", from, to-1))})
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil, -1, nil
	} else if err != nil {
		return nil, 0, explain(name, err)
	}
	defer func() { _ = out.Body.Close() }()
	first, end, size, err := b.extentOf(ctx, name, out)
	if err != nil {
		return nil, 0, err
	} else if first > from {
		return nil, 0, unfit(name, "asked for byte %d, it starts at byte %d", from, first)
	} else if end <= from {
		return nil, size, nil
	}
	length := min(end, to) - from
	if _, err = io.CopyN(io.Discard, out.Body, from-first); err == nil {
		piece, err = io.ReadAll(io.LimitReader(out.Body, length))
	}
	if errors.Is(err, io.EOF) || err == nil && int64(len(piece)) < length {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	return piece, size, nil
}

// extentOf says which bytes of the object an answer holds, and the object's size or -1. HTTP lets a server ignore a range, or choose another.
func (b *s3Bucket) extentOf(ctx context.Context, name string, out *s3.GetObjectOutput) (first, end, size int64, err error) {
	switch encoding, stated := aws.ToString(out.ContentEncoding), aws.ToString(out.ContentRange); {
	case encoding != "" && encoding != "identity" && encoding != "aws-chunked": // S3 may keep that last one from the upload, and it changes no byte.
		return 0, 0, 0, unfit(name, "it has encoded the object as %q", encoding)
	case stated != "":
		size = -1 // It stays for a size of "*".
		if n, _ := fmt.Sscanf(stated, "bytes %d-%d/%d", &first, &end, &size); n < 2 || first < 0 || end < first {
			return 0, 0, 0, unfit(name, "it gives the range %q", stated)
		}
		return first, end + 1, size, nil
	case out.ETag == nil:
		return 0, 0, 0, unfit(name, "its answer has neither a Content-Range nor an ETag, so it may not be the object")
	case httpStatus(out) != http.StatusOK:
		return 0, 0, 0, unfit(name, "it does not say which bytes it gives")
	case out.ContentLength == nil: // The body may end with the connection, and a cut would then look like the object's end.
		size, err = b.size(ctx, name)
		return 0, size, size, err
	}
	return 0, *out.ContentLength, *out.ContentLength, nil
}

func httpStatus(out *s3.GetObjectOutput) int {
	if response, ok := awsmiddleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response); ok {
		return response.StatusCode
	}
	return 0
}

func (b *s3Bucket) size(ctx context.Context, name string) (int64, error) {
	head, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: b.key(name)})
	if err != nil {
		return 0, explain(name, err)
	} else if head.ContentLength == nil {
		return 0, unfit(name, "it does not give the object's size")
	}
	return *head.ContentLength, nil
}

// List does without the SDK's paginator, which ends with no error where it cannot go on.
func (b *s3Bucket) List(ctx context.Context, folder string) (names []string, _ error) {
	prefix := strings.TrimPrefix(*b.key(folder)+"/", "/")
	ask := &s3.ListObjectsV2Input{Bucket: b.bucket, Prefix: &prefix, Delimiter: aws.String("/")}
	for used := map[string]bool{"": true}; ; {
		page, err := b.client.ListObjectsV2(ctx, ask)
		if err != nil {
			return nil, explain(folder, err)
		} else if page.IsTruncated == nil { // The SDK takes an empty body, or a proxy's page, for an empty listing.
			return nil, unfit(folder, "its listing does not say whether it is complete")
		}
		for _, key := range keysOf(page) {
			rest, inside := strings.CutPrefix(key, prefix)
			if !inside {
				return nil, unfit(folder, "its listing has %q, which is in another folder", key)
			} else if name, _, _ := strings.Cut(rest, "/"); name != "" {
				names = append(names, name)
			}
		}
		if !*page.IsTruncated {
			slices.Sort(names) // Directory buckets list in no order.
			return slices.Compact(names), nil
		}
		token := aws.ToString(page.NextContinuationToken)
		if used[token] {
			return nil, unfit(folder, "its listing is cut short after %d names, with no new continuation token", len(names))
		}
		used[token], ask.ContinuationToken = true, &token
	}
}

func keysOf(page *s3.ListObjectsV2Output) (keys []string) {
	for _, object := range page.Contents {
		keys = append(keys, aws.ToString(object.Key))
	}
	for _, inner := range page.CommonPrefixes {
		keys = append(keys, aws.ToString(inner.Prefix))
	}
	return keys
}
