package record

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

const maxMessage = 64 << 20

// Dial opens a connection to a node.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Client speaks JSON over mutual TLS as one user. It verifies nothing and never retries.
type Client struct {
	Name string
	TLS  *tls.Config
	Dial Dial
	http *http.Client
}

// NewClient uses the credential in a user's folder.
func NewClient(folder string, dial Dial) (*Client, error) {
	credential := filepath.Join(folder, "credential.pem")
	pair, err := tls.LoadX509KeyPair(credential, credential)
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(folder, "ca.pem"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, MinVersion: tls.VersionTLS13}
	return &Client{Name: pair.Leaf.Subject.CommonName, TLS: config, Dial: dial, http: &http.Client{Transport: &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     config.Clone(),
		TLSHandshakeTimeout: 5 * time.Second,
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     4,
	}}}, nil
}

// Close drops the client's connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Call makes one unary call.
func (c *Client) Call(ctx context.Context, wait time.Duration, node Target, method string, request Request) *Call {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	call := &Call{Node: node, Caller: c.Name, Method: method, Request: request, Start: Now()}
	if err := c.exchange(ctx, call); err != nil {
		call.Answer, call.Code, call.Message = Answer{}, NoAnswer, err.Error()
	}
	call.End = Now()
	return call
}

func (c *Client) exchange(ctx context.Context, call *Call) error {
	body, err := json.Marshal(call.Request)
	if err != nil {
		return err
	}
	response, err := c.post(ctx, call.Node, call.Method, "application/json", body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxMessage))
	if response.StatusCode == http.StatusOK {
		return decoder.Decode(&call.Answer)
	}
	var failure struct{ Code, Message string }
	if err := decoder.Decode(&failure); err != nil || failure.Code == "" {
		return errors.New(response.Status)
	}
	call.Code, call.Message = failure.Code, failure.Message
	return nil
}

func (c *Client) post(ctx context.Context, node Target, method, contentType string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node.Address+"/tally.v1."+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	return c.http.Do(request)
}

// Tail hands each message of a stream to take, until the stream ends. It returns the next index that is due.
func (c *Client) Tail(ctx context.Context, node Target, request Request, take func(*Call)) (uint64, error) {
	start := Now()
	err := c.stream(ctx, node, Tail, request, func(message []byte) error {
		call := &Call{Node: node, Caller: c.Name, Method: Tail, Request: request, Start: start, End: Now()}
		if err := json.Unmarshal(message, &call.Answer); err != nil {
			return err
		}
		take(call)
		request.From += uint64(len(call.Answer.Entries))
		return nil
	})
	return request.From, err
}

// stream returns why it has ended.
func (c *Client) stream(ctx context.Context, node Target, method string, request Request, take func(message []byte) error) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	// A streamed message is a flag byte, a four-byte length, and JSON. Flag 2 marks the last.
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	response, err := c.post(ctx, node, method, "application/connect+json", envelope)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for {
		var head [5]byte
		if _, err := io.ReadFull(response.Body, head[:]); err != nil {
			return err
		}
		message := make([]byte, min(binary.BigEndian.Uint32(head[1:]), maxMessage))
		if _, err := io.ReadFull(response.Body, message); err != nil {
			return err
		}
		if head[0]&2 != 0 {
			return fmt.Errorf("the stream of %s ended: %s", node.Name, message)
		}
		if err := take(message); err != nil {
			return err
		}
	}
}
