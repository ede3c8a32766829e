package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os/user"
	"strconv"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/plan"
)

func protectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "protect",
		Short: "Give each key of this machine's bundle to the user of its unit",
		Long: `Set the owners of a bundle's files, so that each kind of unit can read its own keys and no others.
Run it as root after copying a bundle. The shipped units also run it when they start.
It deletes the password that a bundle of version 0.3 has left on a host, once a newer bundle is there.
Files outside the configuration's directory, and files of your own, are left as they are.`,
		Example: "  sudo cellmend protect --config /etc/cellmend/cellmend.yaml",
		Args:    cobra.NoArgs,
	}
	configPath := program.ConfigPathFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		path, err := configPath()
		if err != nil {
			return err
		}
		cfg, err := config.Load(path)
		if err == nil {
			err = plan.Protect(cfg, path, lookUpAccount)
		}
		if errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("%w: run it as root", err)
		}
		return err
	}
	return command
}

func lookUpAccount(name string) (plan.Account, error) {
	found, err := user.Lookup(name)
	if err != nil {
		return plan.Account{}, err
	}
	uid, badUID := strconv.Atoi(found.Uid)
	gid, badGID := strconv.Atoi(found.Gid)
	return plan.Account{UID: uid, GID: gid}, errors.Join(badUID, badGID)
}
