package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/console/text"
	"cellmend/internal/joining"
	"cellmend/internal/pki"
)

func tokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "token",
		Short:   "Make, list and revoke the tokens with which machines join",
		Example: "  cellmend token create --cell a > token",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(tokenCreateCommand(), tokenListCommand(), tokenRevokeCommand())
	return command
}

type tokenReport struct {
	Token   string    `json:"token"`
	ID      string    `json:"id"`
	Cell    string    `json:"cell"`
	Uses    int       `json:"uses"`
	Expires time.Time `json:"expires"`
}

func tokenCreateCommand() *cobra.Command {
	var terms joining.Terms
	c := newOperatorCommand(&cobra.Command{
		Use:   "create",
		Short: "Make a token with which machines can join as hosts",
		Long: `Print a token for cellmend join. It is a secret, and is not shown again. It needs the global
store, and the fleet's password on this machine, since each host gets a hash of its own.

Whoever has the token can add hosts until it expires, is used up or is revoked, and agents may
then put any shard's replicas on them. So give it no more time or uses than it needs.`,
		Example: "  cellmend token create --cell a > token\n  cellmend token create --uses 50 --expires 720h --backup-files fleet/backup > token",
		Args:    cobra.NoArgs,
	}, 0, func(ctx context.Context, op *operation, _ []string) error {
		terms.Cell = strings.ToLower(terms.Cell)
		token, grant, err := joining.NewToken(op.config, op.path, terms)
		if err != nil {
			return err
		}
		creds, err := pki.Load(op.config.Certs, op.config.Fleet, op.as)
		if err != nil {
			return err
		}
		signed, err := creds.Sign(grant)
		if err != nil {
			return err
		}
		if _, err := whileWaiting(op, "an agent to store the token", func() (any, error) { return op.Grant(ctx, signed) }); err != nil {
			return err
		}
		report := tokenReport{token.Text(), token.ID(), terms.Cell, terms.Uses, time.UnixMilli(grant.GetExpiresUnixMs()).UTC()}
		if op.asJSON {
			return program.PrintJSON(op.out, report)
		}
		fmt.Fprintf(op.notes, "Token %s admits up to %d machines, until %s. Give it to `cellmend join`.\n", report.ID, report.Uses, report.Expires.Format(time.RFC3339))
		_, err = fmt.Fprintln(op.out, report.Token)
		return err
	})
	c.Flags().StringVar(&terms.Cell, "cell", "", "the only `cell` that it admits machines to (default: any)")
	c.Flags().DurationVar(&terms.Life, "expires", time.Hour, "how long it lasts, up to a year")
	c.Flags().IntVar(&terms.Uses, "uses", 1, "how many machines it admits, up to 1000")
	c.Flags().StringVar(&terms.BackupFiles, "backup-files", "", "a `directory` of credentials for backups, which each machine is given")
	return c.Command
}

func tokenListCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the tokens that have neither expired nor been revoked, and who has used them",
		Example: "  cellmend token list",
		Args:    cobra.NoArgs,
	}, 0, func(ctx context.Context, op *operation, _ []string) error {
		tokens, err := op.Tokens(ctx)
		if err != nil {
			return err
		}
		return op.show(tokens, text.Tokens(tokens))
	}).Command
}

func tokenRevokeCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:     "revoke ID",
		Short:   "End a token",
		Long:    "End a token. The hosts that have joined with it stay, until you retire them.",
		Example: "  cellmend token revoke 5f0c2a9be1d34c77",
		Args:    oneName,
	}, 0, func(ctx context.Context, op *operation, args []string) error {
		if err := op.RevokeToken(ctx, args[0]); err != nil {
			return err
		}
		return op.conclude(map[string]string{"revoked": args[0]}, fmt.Sprintf("Revoked %s. `cellmend history --by %[1]s` lists the hosts that have joined with it.", args[0]), nil)
	}).Command
}
