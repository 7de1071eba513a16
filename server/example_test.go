package server_test

import (
	"context"
	"fmt"

	"tally/server"
)

// A node runs until its context ends. Its folder comes from "tally init --machine counter".
func ExampleRun() {
	settings, err := server.ReadSettings("cluster/nodes/a")
	if err == nil {
		err = server.Run(context.Background(), server.Config{Settings: settings, MachineName: "counter", Machine: build{}.Factory})
	}
	fmt.Println("stopped with an error:", err != nil) // Here there is no such folder.
	// Output: stopped with an error: true
}
