package bucket

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// signer signs only the headers that Signature Version 4 demands. The SDK's signs them all, and proxies rewrite or drop
// such as Accept-Encoding and Range. Every answer is checked against what was asked, so their signature adds nothing.
//
// It also derives each request's key anew. The SDK's keeps that for a day by the key's id, though the secret has changed.
type signer struct{}

func (signer) SignHTTP(ctx context.Context, keys aws.Credentials, r *http.Request, payloadHash, service, region string, at time.Time, options ...func(*v4.SignerOptions)) error {
	signed := r.Clone(ctx)
	signed.ContentLength = 0 // Or it would be signed too. The payload's hash covers it.
	maps.DeleteFunc(signed.Header, func(name string, _ []string) bool {
		name = strings.ToLower(name)
		return name != "content-type" && !strings.HasPrefix(name, "x-amz-")
	})
	err := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }).SignHTTP(ctx, keys, signed, payloadHash, service, region, at, options...)
	maps.Copy(r.Header, signed.Header)
	r.URL, r.Host = signed.URL, signed.Host // Signing puts both in their canonical form.
	return err
}
