package bucket

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// options are those in the query of an S3 location.
type options struct {
	region     string
	endpoint   *string
	pathStyle  bool // the bucket is named in the path, and not in the host
	encryption types.ServerSideEncryption
	kmsKey     *string
}

func parseOptions(location *url.URL) (o options, _ error) {
	if strings.Contains(location.Host+location.Path, "&encryption=") { // It would name a new, empty archive, and ask for no encryption.
		return o, errors.New(`the S3 location's first option follows a "?", not a "&"`)
	}
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return o, fmt.Errorf("the S3 location's options: %w", err)
	}
	choices := map[string][]string{"addressing": {"path", "host"}, "encryption": {"AES256", "aws:kms", "aws:kms:dsse"}}
	o.pathStyle = query.Has("endpoint")
	for name, values := range query {
		value := values[0]
		if len(slices.Compact(values)) > 1 {
			return o, fmt.Errorf("the S3 location gives %q two values", name)
		}
		if allowed := choices[name]; allowed != nil && !slices.Contains(allowed, value) {
			return o, fmt.Errorf("the S3 location's %s is %q, and must be one of %s", name, value, strings.Join(allowed, ", "))
		}
		switch name {
		case "region":
			o.region = value
		case "endpoint":
			if !strings.HasPrefix(value, "https://") && !strings.HasPrefix(value, "http://") {
				return o, fmt.Errorf("the S3 endpoint %q must start with https:// or http://", value)
			}
			o.endpoint = &value
		case "addressing":
			o.pathStyle = value == "path"
		case "encryption":
			o.encryption = types.ServerSideEncryption(value)
		case "kms_key":
			if o.kmsKey = &value; value == "" || !strings.HasPrefix(query.Get("encryption"), "aws:kms") {
				return o, errors.New("the S3 location's kms_key takes a key's id or ARN, and goes with encryption=aws:kms")
			}
		default:
			return o, fmt.Errorf("the S3 location has the unknown option %q; there are region, endpoint, addressing, encryption and kms_key", name)
		}
	}
	return o, nil
}
