package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"cellmend/client"
	"cellmend/internal/engine/kind"
	"cellmend/internal/lab/inject"
	"cellmend/internal/password"
	"cellmend/internal/simdb/front"
	"cellmend/internal/simdb/gateway"
	"cellmend/internal/transport/mtls"
)

func gatewayCommand() *cobra.Command {
	var configFile, cell, listen, certFile, keyFile string
	var port front.Options
	cmd := &cobra.Command{
		Use:   "gateway --config FILE",
		Short: "Serve the whole fleet to Redis clients, through failovers",
		Example: `  simdb gateway --config cellmend.yaml --cell a --listen 127.0.0.1:6379
  REDISCLI_AUTH=$(cat password) redis-cli SET greeting hello`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&configFile, "config", "", "the fleet's cellmend.yaml (default $CELLMEND_CONFIG)")
	flags.StringVar(&cell, "cell", "", "the cell whose agents to ask for routes first")
	flags.StringVar(&listen, "listen", "127.0.0.1:6379", "the address to serve")
	flags.StringVar(&certFile, "tls-cert", "", "a PEM certificate, with which the port takes TLS only; without one, it serves only loopback addresses")
	flags.StringVar(&keyFile, "tls-key", "", "the certificate's private key")
	timeout := flags.Duration("timeout", client.DefaultTimeout, "how long a command waits for its shard")
	connectionsFlag(cmd, &port.Connections)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if configFile = cmp.Or(configFile, os.Getenv("CELLMEND_CONFIG")); configFile == "" {
			return errors.New("give the fleet's cellmend.yaml with --config or CELLMEND_CONFIG")
		}
		if *timeout <= 0 {
			return fmt.Errorf("--timeout must be above zero, not %v", *timeout)
		}
		options, err := client.LoadOptions(configFile, cell)
		if err != nil {
			return err
		}
		options.Timeout, port.Password = *timeout, password.Known(options.Password, "gateway")
		if own, err := netip.ParseAddrPort(listen); err == nil && own.Addr().Is4() && own.Addr().IsLoopback() && own.Addr() != netip.AddrFrom4([4]byte{127, 0, 0, 1}) {
			// Such an address stands for a machine of its own in a lab.
			options.SourceIP = own.Addr()
		}
		if certFile != "" {
			cert, err := tls.LoadX509KeyPair(certFile, keyFile)
			if err != nil {
				return fmt.Errorf("--tls-cert and --tls-key: %w", err)
			}
			port.TLS, port.TLSOnly = &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}, true
		}
		if err := inject.Listen(cell + "-gateway"); err != nil {
			return err
		}
		return runGateway(cmd.Context(), cell, listen, options, port)
	}
	return cmd
}

func runGateway(ctx context.Context, cell, listen string, options client.Options, port front.Options) error {
	log := slog.Default()
	listener, err := mtls.ListenTCP(ctx, listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if own, _ := listener.Addr().(*net.TCPAddr); port.TLS == nil && !own.IP.IsLoopback() {
		log.Warn("only clients on loopback are served: others need TLS, so give --tls-cert and --tls-key")
	}
	fleet, err := client.New(ctx, options)
	for errors.Is(err, client.ErrNoAgent) && ctx.Err() == nil {
		log.Warn("waiting for an agent", "error", err)
		fleet, err = client.New(ctx, options)
	}
	if errors.Is(err, client.ErrNoAgent) {
		return nil
	}
	if err != nil {
		return err
	}
	defer fleet.Close()
	machine, _ := os.Hostname() // the address alone may tell it from the others
	addr := listener.Addr().String()
	announcing, stop := context.WithCancel(ctx)
	var announcer sync.WaitGroup
	defer announcer.Wait()
	defer stop()
	announcer.Go(func() {
		fleet.Announce(announcing, client.Gateway{Name: machine + "/" + addr, Cell: cell, Addr: addr, Engine: kind.Default})
		fleet.Close() // this ends the commands that still wait
	})
	log.Info("serving", "addr", addr, "shards", len(fleet.Shards()))
	port.Backend = gateway.Backends(fleet)
	return front.Serve(ctx, listener, port)
}
