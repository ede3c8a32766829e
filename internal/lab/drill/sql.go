package drill

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/load"
)

const prepareTimeout = time.Minute

func (r *run) speaksSQL() bool {
	return r.Topology.Engine == lab.Postgres || r.Topology.Engine == lab.MySQL
}

func sqlServers(l *lab.Lab, fleet *roster, connections load.Connections) load.Servers {
	servers := load.Servers{Password: l.Password(), Source: l.ClientIP, Connections: connections}
	servers.Addrs = func(ctx context.Context, shard string) (addrs []string, err error) {
		replicas, err := l.Processes(ctx, shard)
		for _, replica := range replicas {
			addrs = append(addrs, replica.Addr)
		}
		return addrs, err
	}
	servers.Gateways = func(cell string) []string { return gatewaysOf(fleet, cell) }
	return servers
}

// sqlDatabase is one that needs a table.
type sqlDatabase interface {
	load.Database
	Prepare(ctx context.Context, shard string) error
}

// makeTables makes a machine's share of the tables. The share does not go by where the replicas are, since the
// machines list those at different times, and one may have been replaced in between.
func makeTables(ctx context.Context, database sqlDatabase, fleet *roster, machine int) error {
	errs := make([]error, len(fleet.shards))
	eachUpTo(runtime.NumCPU(), fleet.shards, func(i int, shard lab.Shard) {
		if i%fleet.machines != machine {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
		defer cancel()
		if err := database.Prepare(ctx, shard.Name); err != nil {
			errs[i] = fmt.Errorf("making the table on %s: %w", shard.Name, err)
		}
	})
	return cmp.Or(errs...)
}

// gatewaysOf lists the addresses that a cell's clients on this machine use: those of the cell's gateways here, or else of all the cell's.
// A client of no cell uses those of the first cell that has a host here.
func gatewaysOf(fleet *roster, cell string) (addrs []string) {
	here := func(p lab.Process) bool { return p.Local }
	if hosts := filter(fleet.byKind[lab.Host], here); cell == "" && len(hosts) > 0 {
		cell = hosts[0].Cell
	}
	gateways := filter(fleet.byKind[lab.Gateway], func(p lab.Process) bool { return p.Cell == cell })
	if slices.ContainsFunc(gateways, here) {
		gateways = filter(gateways, here)
	}
	for _, p := range gateways {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}
