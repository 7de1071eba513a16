# Regenerate with: go tool -modfile=tools/buf.mod buf generate
version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=tally
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=tally
  # A stream's messages come by the hundred thousand each second, so they are coded without reflection or copies.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    types: [tally.v1.SubmitStreamRequest, tally.v1.SubmitStreamResponse]
    opt:
      - module=tally
      - features=size+marshal+unmarshal_unsafe+pool
      - pool=tally/internal/api/gen/tallyv1.SubmitStreamRequest
      - pool=tally/internal/api/gen/tallyv1.Command
      - pool=tally/internal/api/gen/tallyv1.SubmitStreamResponse
      - pool=tally/internal/api/gen/tallyv1.Outcome
