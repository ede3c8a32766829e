package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"
)

// gatewayAddr is free, since the lab has a network of its own.
const gatewayAddr = "127.0.0.1:6543"

// throughGateway runs a phase with more clients, which reach each shard's primary and standbys by docs/postgres-gateway.md.
func throughGateway(run func(*fleet, context.Context) error) func(*fleet, context.Context) error {
	return func(f *fleet, ctx context.Context) error {
		var clients sync.WaitGroup
		defer clients.Wait()
		serving, stop := context.WithCancel(ctx)
		defer stop()
		if err := f.startGateway(serving, &clients); err != nil {
			return err
		}
		for _, shard := range f.shards {
			for _, database := range []string{shard, shard + "_standby"} {
				p := process{Name: "gateway1/" + database, Kind: "gateway", Addr: gatewayAddr + "/" + database}
				clients.Go(func() { f.repeat(serving, p, shard, f.write) })
				clients.Go(func() { f.repeat(serving, p, shard, f.read) })
			}
		}
		if err := run(f, ctx); err != nil {
			return err
		}
		if err := f.recoverAll(ctx, "faults behind a gateway"); err != nil {
			return err
		}
		return f.eachShard(func(_ int, shard string) error { return f.judgeGateway(ctx, shard) })
	}
}

// startGateway runs one until the context ends.
func (f *fleet) startGateway(ctx context.Context, group *sync.WaitGroup, flags ...string) error {
	args := append([]string{"gateway", "--config", f.config(), "--name", "gateway1"}, flags...)
	gateway := exec.CommandContext(ctx, filepath.Join(filepath.Dir(f.program), "cellmend-postgres"), args...)
	if err := gateway.Start(); err != nil {
		return err
	}
	group.Go(func() { _ = gateway.Wait() }) // it is killed
	return nil
}

func (f *fleet) config() string { return filepath.Join(f.dir, "cellmend.yaml") }

func (f *fleet) addGateway(ctx context.Context) error {
	config, err := os.ReadFile(f.config())
	if err != nil {
		return err
	}
	if err := os.WriteFile(f.config(), fmt.Appendf(config, "gateways: [{name: gateway1, cell: a, addr: %q}]\n", gatewayAddr), 0o600); err != nil {
		return err
	}
	_, err = f.run(ctx, "init", "--dir", f.dir)
	return err
}

// judgeGateway expects each name to lead to its role, and to the primary's access rules.
func (f *fleet) judgeGateway(ctx context.Context, shard string) error {
	role := fmt.Sprint("guest", time.Now().UnixNano())
	if err := errors.Join(f.shutOut(ctx, shard, role, func(process) error { return nil }), f.whole(ctx, shard, time.Now())); err != nil {
		return err
	}
	for database, standby := range map[string]string{shard: "f", shard + "_standby": "t"} {
		p := process{Name: database, Addr: gatewayAddr + "/" + database}
		answer, err := f.ask(ctx, p, "SELECT pg_is_in_recovery()")
		f.verdict.expect(gatewayRoutes, answer == standby, "%s is in recovery: %q, %v", database, answer, err)
		f.verdict.expect(gatewayRoutes, f.tryLogin(ctx, p, role) != nil, "%s let %s in", database, role)
	}
	return nil
}
