package operator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// Profile has a node profile itself, for some time if it is of a kind that takes any. Only an admin may.
func (o *Operator) Profile(ctx context.Context, address, kind string, length time.Duration) ([]byte, error) {
	where := url.URL{Scheme: "https", Host: address, Path: "/profile/" + kind, RawQuery: url.Values{"for": {length.String()}}.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, where.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := o.http.Do(request)
	if err != nil {
		return nil, explain(address, rootCause(err))
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, explain(address, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s refused: %.500s", address, bytes.TrimSpace(body))
	}
	return body, nil
}
