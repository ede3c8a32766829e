package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/console/webhook"
	"cellmend/internal/host/daemon"
	"cellmend/internal/joining"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
)

// This file says how each kind of part takes up a changed configuration.

// agentTurn parts the moments at which a cell's agents start again, so that one is always at work.
const agentTurn = 2 * time.Second

// openKeeper refuses any published configuration in which the part's place is not as in its own file, since its certificate and its
// data belong to that place, or that check refuses.
func openKeeper(path, name string, log *slog.Logger, place func(*config.Config) (string, error), check func(*config.Config) error) (*roster.Keeper, error) {
	keeper, err := roster.Open(roster.Options{Path: path, Name: name, Log: log, Usable: func(local, published *config.Config) error {
		own, _ := place(local) // A part that has none is refused below.
		if there, err := place(published); err != nil || there != own {
			return errors.New("the published configuration drops or moves it, so stop it, or give it a new bundle")
		}
		if err := check(published); err != nil {
			return fmt.Errorf("it could not start with the published configuration, so correct that, or give it a new bundle (%w)", err)
		}
		return nil
	}})
	if err != nil {
		return nil, err
	}
	if _, err := place(keeper.Local()); err != nil {
		return nil, err
	}
	return keeper, nil
}

// canOpen fails if a part could not start with the stores of some cells, where "" is the global store. None of them has to answer.
func canOpen(cfg *config.Config, name string, cells ...string) error {
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, strings.ToLower(name))
	if err != nil {
		return nil //nolint:nilerr // that is not the configuration's fault
	}
	for _, cell := range cells {
		client, err := etcd.Open(nil, cfg, cell, creds, "")
		if err != nil {
			return err
		}
		client.Close()
	}
	return nil
}

func openAgentsKeeper(path, name string, log *slog.Logger) (*roster.Keeper, error) {
	place := func(cfg *config.Config) (string, error) {
		own, cell, err := cfg.Agent(name)
		return cell.Name + " " + own.Addr + " " + own.HTTP, err
	}
	return openKeeper(path, name, log, place, func(cfg *config.Config) error {
		_, err := webhook.New(cfg, nil, log)
		for _, cell := range cfg.Cells {
			err = cmp.Or(err, canOpen(cfg, name, cell.Name))
		}
		return cmp.Or(err, canOpen(cfg, name, ""))
	})
}

// agentPart takes hosts and gateways as they come. For cells, stores, agents and webhooks it starts again within its process.
func agentPart(name string, run func(context.Context, *config.Config) error) roster.Part {
	return roster.Part{
		Run: run,
		Fixed: func(cfg *config.Config) string {
			fixed := config.Config{Global: cfg.Global, Webhooks: cfg.Webhooks}
			for _, cell := range cfg.Cells {
				cell.Hosts, cell.JoinsFrom = nil, nil
				fixed.Cells = append(fixed.Cells, cell)
			}
			return fixed.Digest()
		},
		Turn: func(cfg *config.Config) time.Duration {
			own, cell, _ := cfg.Agent(name) // it has run with this configuration
			return agentTurn/4 + time.Duration(slices.Index(cell.Agents, own))*agentTurn
		},
	}
}

// runHost runs a host, which takes other hosts and the limits on copies as they come. For a change to its store or to its own
// settings it starts again within its process, and its replicas go on. One that is retired stops them.
func runHost(ctx context.Context, path string, opts daemon.Options) error {
	place := func(cfg *config.Config) (string, error) {
		own, cell, err := cfg.Host(opts.Name)
		return fmt.Sprint(cell.Name, " ", own.Addr, " ", own.Ports.First), err
	}
	keeper, err := openKeeper(path, opts.Name, opts.Log, place, func(cfg *config.Config) error {
		_, cell, _ := cfg.Host(opts.Name) // place has found it
		return canOpen(cfg, opts.Name, cell.Name)
	})
	if err != nil {
		return err
	}
	var renewing sync.WaitGroup
	defer renewing.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	renewer := joining.NewRenewer(keeper)
	renewer.Prepare(ctx)
	renewing.Go(func() { renewer.Run(ctx) })
	own, cell, _ := keeper.Config().Host(opts.Name) // only a retired one is missing
	err = keeper.RunFollowing(ctx, cell.Name, own.Addr, renewer.Heard, roster.Part{
		Run: func(ctx context.Context, cfg *config.Config) error {
			opts.Config, opts.Latest = cfg, keeper.Config
			return daemon.Run(ctx, opts)
		},
		Fixed: func(cfg *config.Config) string {
			own, cell, _ := cfg.Host(opts.Name) // likewise
			fixed := *cfg
			fixed.Global, fixed.Webhooks, fixed.Gateways, fixed.Operators, fixed.CopyLimits = config.Store{}, nil, nil, nil, config.CopyLimits{}
			fixed.Cells = []config.Cell{{Store: cell.Store, Hosts: []config.Host{own}}}
			return fixed.Digest()
		},
		Turn: func(*config.Config) time.Duration { return 0 },
	})
	if errors.Is(err, pki.ErrRetired) {
		_, unstopped := daemon.StopReplicas(opts.Layout)
		err = errors.Join(err, unstopped)
	}
	return err
}

// runMember runs a store's member, which learns of retired hosts and revocations. A change to its own store waits for a restart.
func runMember(ctx context.Context, keeper *roster.Keeper, o member.Options) error {
	own, _, cell, err := o.Config.StoreMember(o.Name)
	if err != nil {
		return err
	}
	return keeper.RunFollowing(ctx, cmp.Or(cell, own.Cell), own.Addr, nil, roster.Part{
		Run: func(ctx context.Context, cfg *config.Config) error {
			o.Config = cfg
			return member.Run(ctx, o)
		},
		Fixed: func(cfg *config.Config) string {
			_, store, _, _ := cfg.StoreMember(o.Name) // a configuration that lacks it is not taken up
			return (&config.Config{Global: store}).Digest()
		},
	})
}

func openMembersKeeper(path, name string, log *slog.Logger) (*roster.Keeper, error) {
	place := func(cfg *config.Config) (string, error) {
		own, _, cell, err := cfg.StoreMember(name)
		return cell + " " + own.Addr + " " + own.Peer, err
	}
	return openKeeper(path, name, log, place, func(*config.Config) error { return nil })
}
