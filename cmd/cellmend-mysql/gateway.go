package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"cellmend/client"
	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/cpu"
	"cellmend/internal/mysql/gateway"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/upstream"
)

// A live follower that has lost its peers takes up to 2 s to answer a probe, since it first tries to prove that its rows are fresh.
// The wait for the next probe comes on top of that.
const leastSilence = 3 * time.Second

func gatewayCommand() *cobra.Command {
	var g gateway.Gateway
	var name string
	cmd := &cobra.Command{
		Use:   "gateway SHARD[/follower]=ADDRESS...",
		Short: "Serve MySQL shards at fixed addresses, through failovers",
		Long: `Serve each address with a shard's primary, or with one of its followers. A new session waits through a failover,
and one whose replica loses its role, or whose follower falls silent, is ended.
TLS runs between the client and the replica. It needs a client's certificate.
It makes itself known to the agents, so "cellmend status" lists it, and reports it if it dies.`,
		Example: "  cellmend-mysql gateway --config cellmend.yaml s0001=127.0.0.1:3306 s0001/follower=127.0.0.1:3307",
		Args:    cobra.MinimumNArgs(1),
	}
	file := program.ConfigPathFlag(cmd)
	cmd.Flags().StringVar(&name, "name", "", "its `name` in cellmend status (default: this machine's, and its first address)")
	cmd.Flags().StringVar(&g.Cell, "cell", "", "the `cell` that it runs in, whose agents and followers it prefers")
	cmd.Flags().DurationVar(&g.Wait, "timeout", 30*time.Second, "how long a new session waits for its shard")
	cmd.Flags().DurationVar(&g.MaxSilence, "max-silence", gateway.DefaultSilence, "how long a follower may give no sign of life before its sessions are ended")
	cmd.Flags().Int64Var(&g.MaxSessions, "max-connections", 10000, "the most sessions at once")
	cmd.RunE = func(cmd *cobra.Command, routes []string) error {
		path, err := file()
		if err != nil {
			return err
		}
		if g.Wait <= 0 || g.MaxSessions <= 0 {
			return errors.New("--timeout and --max-connections must be above zero")
		}
		if g.MaxSilence < leastSilence || g.MaxSilence > upstream.LongestSilence {
			return errors.New("--max-silence must be from 3s to 1m")
		}
		if !regexp.MustCompile(`^[[:graph:]]{0,200}$`).MatchString(name) {
			return errors.New("--name must have at most 200 characters of ASCII, and no space")
		}
		return serveRoutes(cmd.Context(), &g, path, name, routes)
	}
	return cmd
}

func serveRoutes(ctx context.Context, g *gateway.Gateway, configPath, name string, routes []string) error {
	cpu.GoFirst() // It carries the sessions of many of the servers' threads, and would have the weight of one.
	options, err := client.RouterOptions(configPath, g.Cell)
	if err != nil {
		return err
	}
	router, err := client.NewRouter(options, nil)
	if err != nil {
		return err
	}
	defer router.Close()
	g.Router = router
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var first string
	for _, text := range routes {
		place, addr, found := strings.Cut(text, "=")
		shard, follower := strings.CutSuffix(strings.ToLower(place), "/follower")
		if !found || addr == "" || config.CheckName(shard) != nil {
			return fmt.Errorf("%q is no route: write SHARD=HOST:PORT, or SHARD/follower=HOST:PORT", text)
		}
		listener, err := mtls.ListenTCP(ctx, addr)
		if err != nil {
			return fmt.Errorf("%s: %w", place, err)
		}
		slog.Info("serving", "route", place, "addr", listener.Addr().String())
		first = cmp.Or(first, listener.Addr().String())
		serving.Go(func() { g.Serve(ctx, listener, gateway.Route{Shard: shard, Follower: follower}) })
	}
	machine, _ := os.Hostname() // The address alone may tell it from the others.
	own := client.Gateway{Name: cmp.Or(name, machine+"/"+first), Cell: g.Cell, Addr: first, Engine: "mysql"}
	serving.Go(func() { router.Announce(ctx, own) })
	router.Follow(ctx, func(agent string, err error) { slog.Warn("an agent gives no routes", "agent", agent, "error", err) })
	return nil
}
