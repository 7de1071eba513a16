package cluster

import (
	"context"
	"errors"
	"os"

	"tally/internal/node/config"
	"tally/internal/storage/archive"
)

// makeArchive makes and labels a folder, as an operator would.
func makeArchive(folder, genesisFile string) error {
	genesis, err := config.ReadGenesis(genesisFile)
	if err = errors.Join(err, os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	opened, err := archive.Open(folder, genesis)
	if err != nil {
		return err
	}
	return opened.Label(context.Background())
}
