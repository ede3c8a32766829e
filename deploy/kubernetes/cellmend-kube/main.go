// Command cellmend-kube runs a fleet on Kubernetes. The chart starts it, and docs/kubernetes.md describes both.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"cellmend/deploy/kubernetes/courier"
	"cellmend/deploy/kubernetes/onnode"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/version"
)

const disk = onnode.Disk("/var/lib/cellmend")

func main() {
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	root := &cobra.Command{Use: "cellmend-kube", Short: "Run a fleet on Kubernetes", Version: version.String(), SilenceUsage: true}
	root.AddCommand(courierCommand(), superviseCommand(), anchorCommand(), ownCommand(), installCommand(), lingerCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func courierCommand() *cobra.Command {
	return &cobra.Command{
		Use: "courier SETTINGS TLS-DIR", Args: cobra.ExactArgs(2),
		Short:   "Found the fleet, supply its nodes, and turn cordons and evictions into drains",
		Example: "  cellmend-kube courier /etc/courier/settings.yaml /etc/webhook",
		RunE: func(command *cobra.Command, args []string) error {
			settings, err := courier.LoadSettings(args[0])
			access, outside := rest.InClusterConfig()
			identity, unnamed := os.Hostname()
			home, homeless := os.UserHomeDir()
			if err := errors.Join(err, outside, unnamed, homeless); err != nil {
				return err
			}
			access.QPS, access.Burst = 50, 100
			api, err := kubernetes.NewForConfig(access)
			if err != nil {
				return err
			}
			c := &courier.Courier{Settings: settings, API: api, Home: home}
			routes := http.NewServeMux()
			routes.Handle("POST /evictions", c)
			routes.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
				if !c.Ready() {
					http.Error(w, "the fleet is not yet as the chart has it: see this pod's log", http.StatusServiceUnavailable)
				}
			})
			server := &http.Server{Addr: ":8443", Handler: routes, ReadTimeout: 5 * time.Second, IdleTimeout: time.Minute}
			group, ctx := errgroup.WithContext(command.Context())
			group.Go(func() error {
				if err := server.ListenAndServeTLS(filepath.Join(args[1], "tls.crt"), filepath.Join(args[1], "tls.key")); !errors.Is(err, http.ErrServerClosed) {
					return err
				}
				return nil
			})
			group.Go(func() error { c.Run(ctx, identity); return server.Close() })
			return group.Wait()
		},
	}
}

func superviseCommand() *cobra.Command {
	s := &onnode.Supervisor{Disk: disk}
	var address string
	command := &cobra.Command{
		Use: "supervise control|host", Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs), ValidArgs: []string{string(parcel.Control), string(parcel.Host)},
		Short:   "Run a node's stores and agent, or its host, from the node's disk",
		Example: "  cellmend-kube supervise host --address 10.0.1.1 --witness-dir /run/witnesses",
		RunE: func(command *cobra.Command, args []string) error {
			s.Role = parcel.Role(args[0])
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", net.JoinHostPort(address, s.Role.Port()))
			if err != nil {
				return fmt.Errorf("%w: a node can be in only one fleet", err)
			}
			return s.Run(command.Context(), listener)
		},
	}
	command.Flags().StringVar(&address, "address", "", "the node's `address`, at which it serves its report")
	command.Flags().StringVar(&s.Revision, "revision", "", "the `revision` of the pod's template")
	command.Flags().StringVar(&s.Witnesses, "witness-dir", "", "a `directory` in memory, for the host")
	return command
}

func anchorCommand() *cobra.Command {
	return &cobra.Command{
		Use: "anchor SECRET-DIR IMAGE", Args: cobra.ExactArgs(2),
		Short:   "Copy a node's Secret and this image's programs to the node's disk",
		Example: "  cellmend-kube anchor /etc/delivery localhost/cellmend-postgres:0.5",
		RunE: func(command *cobra.Command, args []string) error {
			self, err := os.Executable()
			if err == nil {
				onnode.Anchor{Disk: disk, Secret: args[0], Programs: filepath.Dir(self), Image: args[1]}.Run(command.Context())
			}
			return err
		},
	}
}

func ownCommand() *cobra.Command {
	var user int
	command := &cobra.Command{
		Use: "own DIR...", Args: cobra.MinimumNArgs(1),
		Short:   "Give a node's new folders to the fleet's user",
		Example: "  cellmend-kube own /var/lib/cellmend/host",
		RunE:    func(_ *cobra.Command, dirs []string) error { return onnode.Own(user, dirs) },
	}
	command.Flags().IntVar(&user, "user", 999, "the user's `number`")
	return command
}

func installCommand() *cobra.Command {
	return &cobra.Command{
		Use: "install FILE", Args: cobra.ExactArgs(1),
		Short:   "Write $MANIFEST as a static pod, and wait",
		Example: `  MANIFEST=$(cat pod.yaml) cellmend-kube install /etc/kubernetes/manifests/cellmend.yaml`,
		RunE: func(command *cobra.Command, args []string) error {
			manifest := os.Getenv("MANIFEST")
			if manifest == "" {
				return errors.New("$MANIFEST is empty: give the pod's manifest in it")
			}
			// The kubelet passes over the temporary file, whose name begins with a dot.
			if err := parcel.WriteFile(args[0], []byte(manifest), 0o600); err != nil {
				return err
			}
			<-command.Context().Done()
			return nil
		},
	}
}

func lingerCommand() *cobra.Command {
	var most, notice time.Duration
	var first, last uint64
	command := &cobra.Command{
		Use: "linger", Args: cobra.NoArgs,
		Short:   "Wait until a gateway's clients have left",
		Example: "  cellmend-kube linger --for 5m --first-port 5432 --last-port 5432",
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), most)
			defer cancel()
			proc, err := procfs.NewDefaultFS()
			if err != nil {
				return err
			}
			return onnode.Linger(ctx, proc, notice, first, last)
		},
	}
	command.Flags().DurationVar(&most, "for", 5*time.Minute, "the longest wait")
	command.Flags().DurationVar(&notice, "notice", 5*time.Second, "how long the Service may still send new clients")
	command.Flags().Uint64Var(&first, "first-port", 5432, "the gateway's first `port`")
	command.Flags().Uint64Var(&last, "last-port", 5432, "its last `port`")
	return command
}
