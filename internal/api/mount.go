package api

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"mime"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"connectrpc.com/grpcreflect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/health"
	"tally/internal/api/ledgerfields"
)

// Mount serves the services of rpc, and reflection on them, as gRPC, Connect and JSON.
func Mount(mux *http.ServeMux, rpc *connect.Server) {
	grpcreflect.Register(rpc, grpcreflect.WithDescriptorResolver(health.Schemas{}))
	fields := connectproto.NewJSONCodec()
	fields.UnmarshalOptions.DiscardUnknown = false // a misspelt "amount" must not become zero
	fields.MarshalOptions.EmitDefaultValues = true // nor a balance or index of zero be left out
	text := plainDigits{fields}
	connecthttp.Mount(plainMux{mux, rpc, gate.Codec(text)}, rpc,
		connecthttp.WithCodecs(gate.Codec(connectproto.NewBinaryCodec()), gate.Codec(text)),
		connecthttp.WithReadMaxBytes(maxRequest),
		connecthttp.WithCompressMinBytes(math.MaxInt), // requests may come in gzip, but hashes and attachments do not compress
	)
}

// plainDigits holds the accounts and amounts of the ledger's requests in JSON to the rule of a bulk file.
type plainDigits struct{ connect.Codec }

func (p plainDigits) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	if m, is := message.(proto.Message); is && ofLedger(m.ProtoReflect().Descriptor().ParentFile()) {
		text, err := io.ReadAll(source)
		if err := cmp.Or(err, ledgerfields.CheckDigits(text)); err != nil {
			return err
		}
		source = bytes.NewBuffer(text)
	}
	return p.Codec.UnmarshalRead(ctx, source, message)
}

func ofLedger(file protoreflect.FileDescriptor) bool {
	return file == tallyv1.File_tally_v1_ledger_proto || file == tallyv1.File_tally_v1_ledger_command_proto
}

// plainMux also serves each stream of answers to callers that post plain JSON, such as curl, a line for each answer.
type plainMux struct {
	mux   *http.ServeMux
	rpc   *connect.Server
	codec connect.Codec
}

func (p plainMux) Handle(pattern string, handler http.Handler) {
	handler, streams := explainMisuse(handler), false
	for spec := range p.rpc.Specs() {
		streams = streams || spec.Procedure == pattern && spec.StreamType == connect.StreamTypeServer
	}
	if !streams {
		p.mux.Handle(pattern, handler)
		return
	}
	p.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/json" || r.Method != http.MethodPost {
			handler.ServeHTTP(w, r)
			return
		}
		lines := &jsonLines{w: w, r: r, codec: p.codec}
		lines.finish(p.rpc.Call(r.Context(), pattern, nil, lines))
	})
}

// explainMisuse gives a reason with the two refusals that plain curl and curl -d get, which have no body otherwise.
func explainMisuse(next http.Handler) http.Handler {
	const advice = "post the request with Content-Type: application/json, as curl --json does"
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodGet && r.URL.RawQuery == "":
			w.Header().Set("Allow", http.MethodPost)
			http.Error(w, advice, http.StatusMethodNotAllowed)
		case r.Header.Get("Content-Type") == "application/x-www-form-urlencoded":
			http.Error(w, advice, http.StatusUnsupportedMediaType)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// jsonLines is a stream of answers as newline-delimited JSON.
type jsonLines struct {
	w       http.ResponseWriter
	r       *http.Request
	codec   connect.Codec
	started bool
}

func (j *jsonLines) Receive(message any) error {
	err := j.decode(message)
	if _, coded := errors.AsType[*connect.Error](err); err != nil && !coded {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return err
}

func (j *jsonLines) decode(message any) (err error) {
	var body io.Reader = j.r.Body
	if j.r.Header.Get("Content-Encoding") == connect.CompressionNameGzip {
		if body, err = gzip.NewReader(body); err != nil {
			return err
		}
	}
	return j.codec.UnmarshalRead(j.r.Context(), io.LimitReader(body, maxRequest), message)
}

func (j *jsonLines) SendHeaders() error { return nil }

func (j *jsonLines) Send(message any) error {
	var line bytes.Buffer
	if err := j.codec.MarshalWrite(context.Background(), &line, message); err != nil {
		return err
	}
	line.WriteByte('\n')
	if !j.started {
		j.started = true
		j.w.Header().Set("Content-Type", "application/x-ndjson")
	}
	_, err := line.WriteTo(j.w)
	return errors.Join(err, http.NewResponseController(j.w).Flush())
}

// finish reports a failure as a single call does, or as a last line once the status has gone out.
func (j *jsonLines) finish(err error) {
	if err == nil {
		return
	}
	if !j.started {
		_ = connecthttp.NewErrorWriter().Write(j.w, j.r, err) // a caller that is gone needs no reason
		return
	}
	failure := map[string]string{"code": connect.CodeOf(err).String()}
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		failure["message"] = coded.Message()
	}
	_ = json.NewEncoder(j.w).Encode(map[string]any{"error": failure})
}
