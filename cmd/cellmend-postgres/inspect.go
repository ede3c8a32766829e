package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"cellmend/internal/config"
	"cellmend/internal/postgres/survey"
)

const inspectTimeout = 30 * time.Second

func inspectCommand() *cobra.Command {
	var passwordFile string
	var consent survey.Consent
	cmd := &cobra.Command{
		Use:     "inspect CONNINFO... --password-file FILE",
		Short:   "Report on running servers, and on what adopting them would change; it only reads",
		Example: "  cellmend-postgres inspect postgres://postgres@db1 postgres://postgres@db2 postgres://postgres@db3 --password-file password",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, conninfos []string) error {
			password, err := config.ReadSecret(passwordFile)
			if err != nil {
				return err
			}
			out, blocks := cmd.OutOrStdout(), 0
			var servers []*survey.Server
			for _, conninfo := range conninfos {
				s, err := look(cmd.Context(), conninfo, password)
				if err != nil {
					return err
				}
				findings := s.Judge(consent)
				s.Describe(out)
				findings.Describe(out)
				servers, blocks = append(servers, s), blocks+len(findings.Blocks)
			}
			fmt.Fprintln(out, "The cluster:")
			findings := survey.JudgeCluster(servers)
			if findings.Describe(out); blocks+len(findings.Blocks) > 0 {
				return errors.New("it can't be adopted as it is")
			}
			fmt.Fprintln(out, "  can be adopted")
			return nil
		},
	}
	passwordFlag(cmd, &passwordFile)
	consentFlags(cmd, &consent)
	return cmd
}

func look(ctx context.Context, conninfo, password string) (*survey.Server, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	conn, err := survey.Connect(ctx, conninfo, password)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return survey.Look(ctx, conn)
}
