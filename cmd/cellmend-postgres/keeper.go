package main

import (
	"github.com/spf13/cobra"

	"cellmend/internal/postgres/server"
)

const keeperName = "keep-commands"

// keeperCommand is run by a replica, and not by people.
func keeperCommand() *cobra.Command {
	return &cobra.Command{
		Use: keeperName, Short: "Let a stopped server's archive_command finish", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return server.Keep() },
	}
}
