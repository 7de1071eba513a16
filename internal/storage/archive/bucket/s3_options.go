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
	encryption types.ServerSideEncryption
	kmsKey     *string
}

var encryptions = []string{"AES256", "aws:kms", "aws:kms:dsse"}

func parseOptions(location *url.URL) (o options, _ error) {
	if strings.Contains(location.Host+location.Path, "&encryption=") { // It would name a new, empty archive, and ask for no encryption.
		return o, errors.New(`the S3 location's first option follows a "?", not a "&"`)
	}
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return o, fmt.Errorf("the S3 location's options: %w", err)
	}
	if len(query["encryption"]) > 1 || len(query["kms_key"]) > 1 {
		return o, errors.New("the S3 location gives encryption or kms_key twice")
	}
	for name := range query {
		switch value := query.Get(name); name {
		case "region":
			o.region = value
		case "endpoint":
			if o.endpoint = &value; !strings.HasPrefix(value, "https://") && !strings.HasPrefix(value, "http://") {
				return o, fmt.Errorf("the S3 endpoint %q must start with https:// or http://", value)
			}
		case "encryption":
			if o.encryption = types.ServerSideEncryption(value); !slices.Contains(encryptions, value) {
				return o, fmt.Errorf("the S3 location's encryption is %q, and must be one of %s", value, strings.Join(encryptions, ", "))
			}
		case "kms_key":
			if o.kmsKey = &value; value == "" || !strings.HasPrefix(query.Get("encryption"), "aws:kms") {
				return o, errors.New("the S3 location's kms_key takes a key's id or ARN, and goes with encryption=aws:kms")
			}
		default:
			return o, fmt.Errorf("the S3 location has the unknown option %q; there are region, endpoint, encryption and kms_key", name)
		}
	}
	return o, nil
}
