module tally

go 1.26.0

require (
	github.com/dustin/go-humanize v1.1.0
	golang.org/x/text v0.45.0
	google.golang.org/protobuf v1.36.12
)

require golang.org/x/sys v0.51.0

require (
	connectrpc.com/connect/v2 v2.2.0 // indirect
	github.com/google/uuid v1.6.0 // indirect
)

tool (
	connectrpc.com/connect/v2/cmd/protoc-gen-connect-go
	google.golang.org/protobuf/cmd/protoc-gen-go
)
