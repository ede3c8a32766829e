package main

import (
	"context"
	"errors"
	"path/filepath"

	"cellmend/internal/config"
	"cellmend/internal/lab"
)

type cellmend struct {
	lab      *lab.Lab
	probe    *lab.Probe
	replicas []lab.Process
}

func startCellmend(ctx context.Context, dir, bin string, reads config.Word) (system, error) {
	topology, err := lab.Uniform(3, 1, 3)
	if err != nil {
		return nil, err
	}
	topology.Engine, topology.Groups[0].Reads = lab.Postgres, reads
	if bin, err = filepath.Abs(bin); err != nil {
		return nil, err
	}
	c := new(cellmend)
	if c.lab, err = lab.Up(ctx, lab.Options{Dir: dir, Topology: topology, Programs: bin}); err != nil {
		return nil, err
	}
	if c.replicas, err = c.lab.Processes(ctx, string(lab.Replica)); err == nil {
		c.probe, err = c.lab.Probe()
	}
	if err != nil {
		return nil, errors.Join(err, c.lab.Down())
	}
	return c, nil
}

func (c *cellmend) addrs() (addrs []string) {
	for _, replica := range c.replicas {
		addrs = append(addrs, replica.Addr)
	}
	return addrs
}

func (c *cellmend) password() string { return c.lab.Password() }

func (c *cellmend) dataDir(node int) string {
	return filepath.Join(c.replicas[node].DataDir, "postgres", "current", "data")
}

// processes holds only until the first fault, which may restart a replica.
func (c *cellmend) processes(node int) []int { return family(c.replicas[node].PID) }

func (c *cellmend) inject(ctx context.Context, action lab.Action, target string) (func() error, error) {
	injection, err := c.lab.Inject(ctx, lab.Fault{Action: action, Targets: []string{target}})
	return func() error {
		_, err := c.lab.Undo(ctx, injection.ID)
		return err
	}, err
}

// kill keeps the replica down, as Patroni's node is.
func (c *cellmend) kill(ctx context.Context, node int) (func() error, error) {
	return c.inject(ctx, lab.KeepDown, c.replicas[node].Name)
}

func (c *cellmend) freeze(ctx context.Context, node int) (func() error, error) {
	return c.inject(ctx, lab.Freeze, c.replicas[node].Name)
}

func (c *cellmend) silenceStore(ctx context.Context) (func() error, error) {
	return c.inject(ctx, lab.Freeze, string(lab.GlobalStore))
}

func (c *cellmend) settled(ctx context.Context) bool {
	for _, replica := range c.replicas {
		if status, err := c.probe.Status(ctx, replica); err != nil || !lab.Healthy(status) {
			return false
		}
	}
	return true
}

func (c *cellmend) stop() error {
	c.probe.Close()
	return c.lab.Down()
}
