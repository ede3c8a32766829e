package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/client"
	"cellmend/cmd/internal/program"
	"cellmend/internal/console/text"
	"cellmend/internal/shard"
)

// routeLine is where one shard takes clients.
type routeLine struct {
	Shard string `json:"shard"`
	Term  string `json:"term"`
	// Primary is nil once the shard has been removed.
	Primary  *routePort  `json:"primary"`
	Standbys []routePort `json:"standbys"`
}

type routePort struct {
	Replica string `json:"replica"`
	Cell    string `json:"cell"`
	Addr    string `json:"addr"`
}

func routesCommand() *cobra.Command {
	var watch, asJSON bool
	command := &cobra.Command{
		Use:   "routes",
		Short: "List every shard's database addresses, and follow their changes",
		Long: `Print a line for each shard: its name, its term, its primary's database address, and its
standbys'. With --watch, go on with a line for each change. A shard's later line replaces its earlier.

It needs only the client's certificate, and an agent. It works while the stores are down, but
warns if it finds no agent that is in touch with the global store.`,
		Example: "  cellmend routes\n  cellmend routes --watch --json",
		Args:    cobra.NoArgs,
	}
	file := program.ConfigPathFlag(command)
	command.Flags().BoolVar(&watch, "watch", false, "go on, and print each change")
	command.Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each")
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := file()
		if err != nil {
			return err
		}
		options, err := client.RouterOptions(path, "")
		if err != nil {
			return err
		}
		ctx, stop := context.WithCancel(command.Context())
		defer stop()
		var unprinted error
		router, err := client.NewRouter(options, func(record *api.Record) {
			if err := lineOf(record).print(command.OutOrStdout(), asJSON); err != nil {
				unprinted = err
				stop()
			}
		})
		if err != nil {
			return err
		}
		defer router.Close()
		if _, err := router.List(ctx); err != nil {
			return fmt.Errorf("%w: start an agent, or check the addresses in the configuration", err)
		}
		if router.Stale() {
			fmt.Fprintln(command.ErrOrStderr(), "STALE: no agent that answers is in touch with the global store, so a primary may have been deposed since. See `cellmend status`.")
		}
		if watch {
			router.Follow(ctx, func(agent string, err error) {
				fmt.Fprintln(command.ErrOrStderr(), text.Clean(fmt.Sprintf("%s gives no routes: %v", agent, err)))
			})
		}
		return unprinted
	}
	return command
}

func lineOf(record *api.Record) routeLine {
	line := routeLine{Shard: record.GetShard(), Term: shard.FormatTerm(record.GetTerm()), Standbys: []routePort{}}
	for _, m := range record.GetCohort() {
		if port := (routePort{m.GetId(), m.GetCell(), m.GetDbAddr()}); m.GetId() == record.GetPrimary() {
			line.Primary = &port
		} else {
			line.Standbys = append(line.Standbys, port)
		}
	}
	return line
}

func (l routeLine) print(w io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(w).Encode(l)
	}
	words := []string{l.Shard, l.Term, "removed"}
	if l.Primary != nil {
		words[2] = l.Primary.Addr
	}
	for _, port := range l.Standbys {
		words = append(words, port.Addr)
	}
	_, err := fmt.Fprintln(w, text.Clean(strings.Join(words, " ")))
	return err
}
