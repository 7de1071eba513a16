package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/dev"
	"tally/internal/ops/site"
)

const connectionVariable = "TALLY_CONNECTION"

// savedChoice is what tally use saves. It points at the settings, so that renewed credentials are picked up.
type savedChoice struct {
	Connection string `json:"connection"`
}

func savedChoicePath() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "tally", "current.json"), err
}

// findConnection returns the path of the settings in force: the flag, the variable, the saved choice, or
// those of a tally dev cluster in the current folder.
func (a *app) findConnection() (string, error) {
	variable, set := os.LookupEnv(connectionVariable)
	if path := cmp.Or(a.connectionPath, variable); path != "" {
		return path, nil
	} else if set {
		return "", usageError("$%s is set and empty; give it the connection settings, or unset it", connectionVariable)
	}
	var saved savedChoice
	if path, err := savedChoicePath(); err == nil {
		if err := jsonfile.Read(path, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	local := site.UserDir(devDir, site.Admin)
	if saved.Connection == "" {
		if _, err := os.Stat(local); err != nil {
			return "", errNoConnection
		}
		return local, nil
	}
	// Whoever tries the README's transfer must not send it to the real cluster that they chose last month.
	if dev.Running(devDir) && !inside(saved.Connection, devDir) {
		return "", usageError("tally dev is running in this folder, but tally use chose %s; say which is meant with --connection or $%s (the local one is %s)",
			saved.Connection, connectionVariable, local)
	}
	return saved.Connection, nil
}

var errNoConnection = usageError("no connection settings; start a local cluster with tally dev, pass --connection, or save a choice with: tally use DIR/users/NAME")

func inside(path, dir string) bool {
	path, _ = filepath.Abs(path)
	dir, _ = filepath.Abs(dir)
	return strings.HasPrefix(path, dir+string(filepath.Separator))
}

// connection is the settings in force, with the genesis and credentials loaded.
type connection struct {
	Settings config.Connection
	config.Party
}

func (a *app) connection() (connection, error) {
	path, err := a.findConnection()
	if err != nil {
		return connection{}, err
	}
	c, err := a.loadConnection(path)
	if err == nil && c.Keeper.ClaimStale() {
		c.Keeper.RefreshBriefly()
	} else if _, missing := os.Stat(path); err != nil && missing != nil {
		err = fmt.Errorf("%w; name a user's folder with --connection, or save one with: tally use FOLDER", err)
	}
	return c, err
}

func (a *app) loadConnection(path string) (c connection, err error) {
	if c.Settings, err = config.ReadConnection(path); err != nil {
		return c, fmt.Errorf("connection settings: %w", err)
	}
	config.SetNetwork(&c.Settings.Access, a.program.Network)
	if c.Party, err = c.Settings.Load(); err == nil {
		c.Keeper.Seeds = slices.Concat(c.Settings.Voters, c.Settings.Learners)
	}
	return c, err
}

// deadline bounds one exchange with the cluster by --timeout.
func (a *app) deadline(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, a.timeout)
}

func (a *app) useCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "use [CONNECTION]",
		Short: "Save the connection settings that later commands use, or show them",
		Example: `  tally use bank/users/admin
  tally use`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 1 {
				a.connectionPath = args[0]
			}
			return a.use(len(args) == 1)
		},
	}
}

func (a *app) use(save bool) error {
	path, err := a.findConnection()
	if err != nil {
		return err
	}
	if path, err = filepath.Abs(path); err != nil {
		return err
	}
	c, err := a.loadConnection(path)
	if err != nil {
		return err
	}
	if save {
		file, err := savedChoicePath()
		if err != nil {
			return err
		}
		if err := jsonfile.Write(file, savedChoice{Connection: path}, 0o600); err != nil {
			return err
		}
	}
	id := c.Credentials.Identity()
	return a.print(map[string]any{"connection": path, "cluster": c.Genesis.ID(), "name": id.Name, "roles": id.Roles.Names()}, func(w io.Writer) {
		fmt.Fprintf(w, "Using %s\nas %s in cluster %s\n", plain(path), id, c.Genesis.ID())
	})
}
