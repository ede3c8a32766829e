package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/console/text"
	"cellmend/internal/joining"
	"cellmend/internal/plan"
)

const tokenEnv = "CELLMEND_JOIN_TOKEN"

func joinCommand() *cobra.Command {
	var (
		machine          joining.Machine
		tokenFile, ports string
		timeout          time.Duration
		asJSON           bool
	)
	command := &cobra.Command{
		Use:   "join AGENT... --cell CELL --token-file FILE",
		Short: "Make this machine a host of a running fleet",
		Long: `Make this machine a host, with a token from cellmend token create. AGENT is the HTTP address of
any agent, whose port is 7402 unless you give one. The machine makes its own key, checks that the
agent is of the token's fleet, and writes all that a host needs. It prints the host's name, which
is the label and then 16 letters that are made from the key.

It is safe to repeat, as at every boot. A machine that has joined needs neither the token nor the
fleet for that. It fails if the host has been retired, or if its cell, address or ports are not as
they were. The token may also be given in $` + tokenEnv + `.`,
		Example: "  sudo cellmend join 10.0.1.2 --cell a --token-file token",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	requiredFlag(command, &machine.Cell, "cell", "the machine's `cell`")
	flags.StringVar(&tokenFile, "token-file", "", "the `file` that has the token, or - for standard input")
	flags.StringVar(&machine.Dir, "dir", "/etc/cellmend", "the `directory` for the configuration, the key and the secrets")
	flags.StringVar(&machine.BackupDir, "backup-dir", "/etc/cellmend-backup", "the `directory` for the backups' credentials, if the token has any")
	flags.StringVar(&machine.Addr, "address", "", "the host's `address`, with the port 7400 unless you give one (default: this machine's, toward the first agent)")
	flags.StringVar(&ports, "ports", "7500-32767", "the replicas' ports, as `FIRST-LAST`")
	flags.StringVar(&machine.Label, "label", "", "the `word` that begins the host's name (default: the cell)")
	flags.DurationVar(&timeout, "timeout", time.Minute, "how long to keep trying while no agent can admit the machine")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	command.RunE = func(command *cobra.Command, agents []string) error {
		if _, err := fmt.Sscanf(ports+"\n", "%d-%d\n", &machine.Ports.First, &machine.Ports.Last); err != nil || machine.Ports.First == 0 || machine.Ports.Last <= machine.Ports.First {
			return fmt.Errorf("--ports is %q, and must be a range such as 7500-32767", ports)
		}
		if timeout <= 0 {
			return errors.New("--timeout must be a positive time, such as 1m")
		}
		machine.Agents = agents
		machine.Token = func() (joining.Token, error) { return readToken(command.InOrStdin(), tokenFile) }
		machine.Progress = func(line string) { fmt.Fprintln(command.ErrOrStderr(), text.Clean(line)) }
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		joined, err := joining.Join(ctx, machine)
		if err == nil {
			err = handOver(joined, machine.BackupDir)
		}
		if err != nil {
			return errors.New(text.Clean(err.Error()))
		}
		if asJSON {
			return program.PrintJSON(command.OutOrStdout(), joined)
		}
		verb := map[bool]string{false: "has joined", true: "had already joined"}[joined.Already]
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s %s cell %s of the fleet %s, at %s. Start it with: systemctl enable --now cellmend-host@%[1]s\n",
			joined.Name, verb, joined.Cell, joined.Fleet, joined.Addr)
		return err
	}
	return command
}

func readToken(in io.Reader, file string) (joining.Token, error) {
	var (
		secret = os.Getenv(tokenEnv)
		err    error
	)
	switch {
	case file == "-":
		var read []byte
		read, err = io.ReadAll(io.LimitReader(in, joining.MaxTokenBytes))
		secret = string(read)
	case strings.HasPrefix(file, "cellmend-join-"):
		err = errors.New("--token-file takes a file's name, and not the token, which other users may now have seen: revoke it")
	case file != "":
		secret, err = config.ReadSecret(file)
	case secret == "":
		err = errors.New("there is no token: give --token-file, or set " + tokenEnv)
	}
	if err != nil {
		return joining.Token{}, err
	}
	return joining.ParseToken(secret)
}

// handOver gives the files to the host's user, on a machine that has the units' users and where root has joined.
func handOver(joined *joining.Joined, backupDir string) error {
	user, missing := lookUpAccount(plan.HostUser)
	if missing != nil || os.Geteuid() != 0 {
		return nil //nolint:nilerr // whoever has joined then runs the host
	}
	cfg, err := config.Load(joined.Config)
	if err != nil {
		return err
	}
	for _, file := range joined.BackupFiles {
		for ; file != filepath.Clean(backupDir); file = filepath.Dir(file) {
			err = errors.Join(err, os.Lchown(file, user.UID, user.GID))
		}
	}
	return errors.Join(err, plan.Protect(cfg, joined.Config, lookUpAccount))
}
