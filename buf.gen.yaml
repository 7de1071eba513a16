# Regenerate with: go tool -modfile=tools/buf.mod buf generate
version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=tally
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: module=tally
