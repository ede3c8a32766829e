package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/load"
)

const maxConnections, maxIdleConnections, maxLogins = 10_000, 2_000_000, 100_000

// readConnections reads how many connections the load's clients have, and the crowd beside them.
func (r *reader) readConnections() error {
	f, p := r.file.Load, &r.profile
	idle, _ := scaled(r, f.IdleConnections)
	logins, _ := scaled(r, f.Logins)
	p.Connections = load.Connections{Least: f.Connections.or(r.size, 0), Most: f.HotConnections.or(r.size, 0)}
	p.Connections.Most = cmp.Or(p.Connections.Most, p.Connections.Least)
	p.Backlog = f.Backlog.or(r.size, 0)
	p.Crowd = load.Crowd{Idle: int(min(idle, maxIdleConnections+1)), WriteEvery: f.IdleWriteEvery.or(r.size, 0).D(), Logins: logins}
	lacksGateway := slices.ContainsFunc(r.Topology.Cells, func(c lab.Cell) bool { return c.Gateways == 0 })
	switch pool, crowd := p.Connections, p.Crowd; {
	case pool != load.Connections{} && r.Topology.Engine == lab.Simdb:
		return r.Errorf("load", "connections and hot-connections are for PostgreSQL and MySQL")
	case pool.Least > maxConnections:
		return r.Errorf("load.connections", "a client has up to %d connections to a shard", maxConnections)
	case pool.Most > maxConnections || pool.Most < pool.Least:
		return r.Errorf("load.hot-connections", "give from the number of connections up to %d", maxConnections)
	case crowd.Idle > maxIdleConnections:
		return r.Errorf("load.idle-connections", "there are more than the limit of %d", maxIdleConnections)
	case crowd.WriteEvery != 0 && crowd.WriteEvery < time.Second:
		return r.Errorf("load.idle-write-every", "an idle connection writes once a second at most")
	case crowd.Logins > maxLogins:
		return r.Errorf("load.logins", "there are more than the limit of %d a second", maxLogins)
	case crowd != load.Crowd{} && (r.Topology.Engine != lab.Postgres || lacksGateway):
		return r.Errorf("load", "idle-connections and logins need PostgreSQL, and a gateway in every cell")
	}
	return nil
}

// idlers is for a line of progress.
func (r *run) idlers() string {
	if r.profile.Crowd.Idle == 0 {
		return ""
	}
	clients, redials := r.load.Idlers()
	return fmt.Sprintf(", %d idle connections, %d of them opened again", clients, redials)
}
