package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"cellmend/client"
	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/mysql/gateway"
	"cellmend/internal/transport/mtls"
)

func gatewayCommand() *cobra.Command {
	var g gateway.Gateway
	cmd := &cobra.Command{
		Use:   "gateway SHARD[/follower]=ADDRESS...",
		Short: "Serve MySQL shards at fixed addresses, through failovers",
		Long: `Serve each address with a shard's primary, or with one of its followers. A new session waits through a failover,
and one whose replica loses its role is ended. TLS runs between the client and the replica. It needs a client's certificate.`,
		Example: "  cellmend-mysql gateway --config cellmend.yaml s0001=127.0.0.1:3306 s0001/follower=127.0.0.1:3307",
		Args:    cobra.MinimumNArgs(1),
	}
	file := program.ConfigPathFlag(cmd)
	cmd.Flags().StringVar(&g.Cell, "cell", "", "the `cell` that it runs in, whose agents and followers it prefers")
	cmd.Flags().DurationVar(&g.Wait, "timeout", 30*time.Second, "how long a new session waits for its shard")
	cmd.Flags().Int64Var(&g.MaxSessions, "max-connections", 10000, "the most sessions at once")
	cmd.RunE = func(cmd *cobra.Command, routes []string) error {
		path, err := file()
		if err != nil {
			return err
		}
		if g.Wait <= 0 || g.MaxSessions <= 0 {
			return errors.New("--timeout and --max-connections must be above zero")
		}
		return serveRoutes(cmd.Context(), &g, path, routes)
	}
	return cmd
}

func serveRoutes(ctx context.Context, g *gateway.Gateway, configPath string, routes []string) error {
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
		serving.Go(func() { g.Serve(ctx, listener, gateway.Route{Shard: shard, Follower: follower}) })
	}
	router.Follow(ctx, func(agent string, err error) { slog.Warn("an agent gives no routes", "agent", agent, "error", err) })
	return nil
}
