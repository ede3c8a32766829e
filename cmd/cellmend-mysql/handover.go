package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"cellmend/cmd/internal/placed"
	"cellmend/internal/config"
	"cellmend/internal/mysql/handover"
	"cellmend/internal/mysql/home"
	"cellmend/internal/replica"
	"cellmend/internal/shard"
)

// move is what a command that moves data is given.
type move struct {
	handover.Mover
	placed.Replica
	// home is the replica's, and dir the plain data directory.
	home home.Dir
	dir  string
}

// moveCommand returns a command that moves data between a plain directory and a replica on this machine. Run returns what to print.
func moveCommand(name, short, example string, run func(*cobra.Command, move) (string, error)) *cobra.Command {
	cmd := &cobra.Command{
		Use: name + " DATADIR --data-dir DIR --replica NAME", Short: short,
		Example: "  cellmend-mysql " + name + " " + example + " --data-dir /var/lib/cellmend/a-host1 --replica s0001-a1",
	}
	flags := serverFlags{ofPlainServer: name == "adopt"}
	flags.addTo(cmd)
	placed.RunOn(cmd, func(r placed.Replica, dir string) error {
		mysqld, missing := flags.find()
		dataDir, err := filepath.Abs(r.DataDir())
		if err = errors.Join(missing, err); err != nil {
			return err
		}
		mover := handover.Mover{Program: mysqld, Settings: flags.settings, Progress: cmd.ErrOrStderr()}
		outcome, err := run(cmd, move{mover, r, home.In(dataDir), dir})
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), outcome)
		}
		return err
	})
	return cmd
}

func adoptCommand() *cobra.Command {
	var passwordFile string
	var adoption handover.Adoption
	adopt := func(cmd *cobra.Command, m move) (_ string, err error) {
		if m.Running != nil || m.Record != nil {
			return "", errors.New("the replica has been started: place a new shard under `cellmend hold fleet`, and adopt into that")
		}
		if m.CannotFound != nil {
			return "", m.CannotFound
		}
		adoption.From, adoption.To = m.dir, m.home
		if adoption.Password, err = config.LoadSHA2(passwordFile, m.Name); err != nil {
			return "", err
		}
		locked, err := m.Adopt(cmd.Context(), adoption)
		outcome := "Adopted. Keep the old server stopped, and end the hold with `cellmend release`."
		if len(locked) > 0 {
			outcome += "\nThese accounts are locked in the shard: " + strings.Join(locked, ", ")
		}
		return outcome, errors.Join(err, giveToOwner(m.Layout.Dir(m.Name)))
	}
	cmd := moveCommand("adopt", "Copy a stopped server's data to a new shard's replica", "/var/lib/mysql", adopt)
	cmd.Flags().StringVar(&passwordFile, "password-file", "/etc/cellmend/password", "the fleet's password-file, as in its configuration")
	cmd.Flags().StringVar(&adoption.DefaultsFile, "defaults-file", "", "the old server's option `file` (default: those that mysqld looks for)")
	cmd.Flags().BoolVar(&adoption.LockAccounts, "lock-accounts", false, "lock the accounts that a shard can't have, instead of refusing")
	return cmd
}

// giveToOwner hands what root has made in a directory to that directory's owner.
func giveToOwner(dir string) error {
	var owner unix.Stat_t
	if err := unix.Stat(dir, &owner); err != nil || os.Geteuid() != 0 {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		return errors.Join(err, root.Lchown(name, int(owner.Uid), int(owner.Gid)))
	})
}

const plainAdvice = "Give it to the server's user with chown. Its root@localhost has admin's password, unless it was adopted with its own.\n" +
	"It has the shard's time zone and settings as by SET PERSIST, which a server ignores under --no-defaults."

// checkNothingIsLost refuses a primary whose disk has gone back in time, or may have in a reboot, since its own files then agree with each other.
func (m move) checkNothingIsLost(owner string) error {
	end, err := handover.LogEnd(m.home, owner)
	if err == nil && (!m.Proven || m.LostData || end.Before(m.Reached) || end.Term < m.Record.GetTerm()) {
		return fmt.Errorf("its log ends at %s, and may have lost acknowledged writes: "+
			"start the replicas and end the hold, so that the shard repairs itself, or give --accept-data-loss", end)
	}
	return err
}

func releaseCommand() *cobra.Command {
	var acceptLoss bool
	release := func(cmd *cobra.Command, m move) (string, error) {
		if m.Running != nil {
			return "", fmt.Errorf("hold the shard, and end the replica's process: %w", m.Running)
		}
		led := m.Record.GetPrimary() == m.Name
		if !led && !acceptLoss && m.Abandoned == "" {
			return "", errors.New("it was not the primary, and may lack acknowledged writes: release the primary, or give --accept-data-loss")
		}
		launch, err := replica.ReadLaunch(m.Layout.LaunchFile(m.Name))
		if err != nil {
			return "", err
		}
		if !acceptLoss && m.Abandoned == "" {
			if err := m.checkNothingIsLost(ownerOf(launch)); err != nil {
				return "", err
			}
		}
		outcome := m.dir + " has a follower's data.\n"
		if m.Abandoned != "" {
			outcome = m.dir + " has the abandoned data: start a server on it at a port of its own.\n"
		} else if led {
			outcome = fmt.Sprintf("%s has the primary's data of term %s: start a server on it if that is the shard's newest term.\n",
				m.dir, shard.FormatTerm(m.Record.GetTerm()))
		}
		return outcome + plainAdvice, m.Release(cmd.Context(), m.home, ownerOf(launch), m.dir)
	}
	cmd := moveCommand("release", "Make a plain data directory from a stopped primary, with its whole log applied", "/var/lib/mysql", release)
	placed.AllowAbandoned(cmd)
	cmd.Flags().BoolVar(&acceptLoss, "accept-data-loss", false, "release a follower or an old disk, which may lack acknowledged writes")
	return cmd
}

func backupCommand() *cobra.Command {
	backUp := func(cmd *cobra.Command, m move) (string, error) {
		if m.Unlock(); m.Running == nil {
			return "", errors.New("the replica is not running: back up one that is")
		}
		return m.dir + " is a plain data directory. To restore it, adopt it into a new shard.", m.Backup(cmd.Context(), m.home, m.dir)
	}
	return moveCommand("backup", "Make a plain data directory from a running replica", "/mnt/backup/s0001", backUp)
}
