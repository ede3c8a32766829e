package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"cellmend/client"
	"cellmend/internal/config"
	"cellmend/internal/cpu"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/gateway"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/roster"
	"cellmend/internal/transport/lobby"
	"cellmend/internal/transport/mtls"
)

// An idle standby hears from its primary too seldom to meet a bound below leastStaleness.
const leastStaleness, mostStaleness = 2 * time.Second, 720 * time.Hour

type gatewayFlags struct {
	keeper                                           *roster.Keeper
	config, name, listen, monitor, certFile, keyFile string
	gateway.Options
}

func gatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway --config FILE --name NAME",
		Short: "Serve every PostgreSQL shard at one address, through failovers",
		Long: `Serve every PostgreSQL shard at one address. A client names its shard with the option
-c cellmend.shard=SHARD, as the host SHARD.DOMAIN if the gateway has the alias *.DOMAIN, or in the
name of its database, as SHARD.DATABASE. SHARD_standby, or SHARD-standby in a host's name, means a
standby. A new session waits through a failover.

List the gateway under "gateways" in cellmend.yaml, and run cellmend init to issue its certificate.`,
		Example: `  cellmend-postgres gateway --config cellmend.yaml --name gateway1
  psql "host=10.0.1.9 dbname=s0007.shop user=app"
  PGOPTIONS='-c cellmend.shard=s0007' psql "host=10.0.1.9 dbname=shop user=app"`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cpu.GoFirst() // it carries the sessions of hundreds of backends, and would have the weight of one
			return f.run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.config, "config", "", "the fleet's cellmend.yaml (default $CELLMEND_CONFIG)")
	flags.StringVar(&f.name, "name", "", "the gateway's `name` in the configuration")
	flags.StringVar(&f.listen, "listen", "", "the `address` to serve, such as :5432 (default: its addr in the configuration)")
	flags.StringVar(&f.certFile, "tls-cert", "", "a PEM certificate to show clients (default: the gateway's own)")
	flags.StringVar(&f.keyFile, "tls-key", "", "that certificate's private key")
	flags.DurationVar(&f.Wait, "timeout", gateway.DefaultWait, "how long a new session waits for its shard")
	flags.DurationVar(&f.MaxStaleness, "max-staleness", pgwire.DefaultStaleness, "how old a standby's rows may be when a transaction begins, and how long it may be silent")
	flags.DurationVar(&f.Drain, "drain", gateway.DefaultDrain, "how long open transactions may take once it is told to stop")
	flags.StringVar(&f.monitor, "http", "", "an `address` on which to serve /healthz and /metrics, with no password")
	flags.IntVar(&f.Sessions, "max-connections", gateway.DefaultSessions, "the most sessions at once")
	_ = cmd.MarkFlagRequired("name") // it exists
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

func (f gatewayFlags) run(ctx context.Context) error {
	f.Log = slog.Default().With("gateway", f.name)
	routing, err := f.load()
	if err != nil {
		return err
	}
	if f.Router, err = client.NewRouter(routing, nil); err != nil {
		return err
	}
	defer f.Router.Close()
	listener, err := mtls.ListenTCP(ctx, f.listen)
	if err != nil {
		return err
	}
	if f.monitor != "" {
		if f.Monitor, err = mtls.ListenTCP(ctx, f.monitor); err != nil {
			return errors.Join(fmt.Errorf("--http: %w", err), listener.Close())
		}
	}
	var following sync.WaitGroup
	defer following.Wait()
	// Sessions that drain still need their routes.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	following.Go(func() {
		f.Router.Follow(serving, func(agent string, err error) { f.Log.Warn("an agent gives no routes", "agent", agent, "error", err) })
	})
	f.Log.Info("serving", "addr", listener.Addr().String(), "max_connections", f.Sessions)
	// The router takes new agents as they come. Sessions would not outlast a new start, so a change to the gateway itself waits for one.
	return f.keeper.Run(ctx, roster.Part{
		Run: func(ctx context.Context, _ *config.Config) error { gateway.Serve(ctx, listener, f.Options); return nil },
		Fixed: func(cfg *config.Config) string {
			own, _ := cfg.Gateway(f.name) // a configuration that lacks it is not taken up
			return fmt.Sprint(own)
		},
	})
}

// load fills in the options from the configuration, and returns those of the router.
func (f *gatewayFlags) load() (routing client.Options, err error) {
	if f.config = cmp.Or(f.config, os.Getenv("CELLMEND_CONFIG")); f.config == "" {
		return routing, errors.New("give the fleet's cellmend.yaml with --config or CELLMEND_CONFIG")
	}
	if f.Wait <= 0 || f.Sessions <= 0 {
		return routing, errors.New("--timeout and --max-connections must be above zero")
	}
	if f.Drain < 0 {
		return routing, errors.New("--drain must not be negative")
	}
	if f.MaxStaleness < leastStaleness || f.MaxStaleness > mostStaleness {
		return routing, fmt.Errorf("--max-staleness must be from %v to %v", leastStaleness, mostStaleness)
	}
	if files := lobby.GatewayFiles(); files/2 < f.Sessions {
		f.Log.Warn("the limit on open files allows fewer sessions than --max-connections: raise it with ulimit -n", "pooled", min(files, f.Sessions), "others", files/2)
	}
	f.keeper, err = roster.Open(roster.Options{Path: f.config, Name: f.name, Log: f.Log, Usable: func(_, published *config.Config) error {
		_, err := published.Gateway(f.name)
		return err
	}})
	if err != nil {
		return routing, err
	}
	cfg := f.keeper.Config()
	own, err := cfg.Gateway(f.name)
	if err != nil {
		return routing, fmt.Errorf("%w: list it under gateways, and run `cellmend init`", err)
	}
	if f.Creds, err = pki.Load(cfg.Certs, cfg.Fleet, own.Name); err != nil {
		return routing, err
	}
	f.Fleet, f.Cell, f.listen = cfg.Fleet, own.Cell, cmp.Or(f.listen, own.Addr)
	f.Dialer, f.TLS, f.ShardDomains = mtls.NewTCP(own.Addr), f.Creds.PublicTLS(), own.ShardDomains()
	if f.certFile != "" {
		cert, err := tls.LoadX509KeyPair(f.certFile, f.keyFile)
		if err != nil {
			return routing, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		own := f.TLS.GetCertificate
		f.TLS.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if hello.ServerName == pki.PeerName {
				return own(hello) // agents watch for its end
			}
			return &cert, nil
		}
	}
	if own.ClientCertificates {
		f.TLS = pgwire.AskingForCertificates(f.TLS)
	}
	return client.GatewayOptions(f.keeper, own.Cell)
}
