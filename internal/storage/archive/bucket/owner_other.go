//go:build !unix

package bucket

import "os"

func (folder) handOver(*os.File, string) {}
