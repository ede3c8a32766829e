package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
)

// Overview reports on the whole fleet.
func (c *Client) Overview(ctx context.Context, withShards bool) (*api.Overview, error) {
	return report[api.Overview](ctx, c, &api.OverviewRequest{WithShards: withShards})
}

// Shard reports on a shard, named by itself or by one of its replicas.
func (c *Client) Shard(ctx context.Context, name string) (*api.ShardReport, error) {
	return report[api.ShardReport](ctx, c, &api.ShardRequest{Name: name})
}

// ShardWithRegistered is Shard, but misses no replica that a cell's store lists.
func (c *Client) ShardWithRegistered(ctx context.Context, name string) (*api.ShardReport, error) {
	return report[api.ShardReport](ctx, c, &api.ShardRequest{Name: name, WithRegistered: true})
}

// IfLost says what would stop without a cell or a host.
func (c *Client) IfLost(ctx context.Context, scope string) (*api.Loss, error) {
	return report[api.Loss](ctx, c, &api.LossRequest{Scope: scope})
}

// CheckDrain fails if a cell or a host could not be drained now.
func (c *Client) CheckDrain(ctx context.Context, scope string) error {
	_, err := report[api.Drain](ctx, c, &api.DrainRequest{Scope: scope, Check: true})
	return err
}

// Drain lists the shards whose primary is in a cell or on a host.
func (c *Client) Drain(ctx context.Context, scope string) (*api.Drain, error) {
	return report[api.Drain](ctx, c, &api.DrainRequest{Scope: scope})
}

// History returns the newest repairs and commands that match, oldest first.
func (c *Client) History(ctx context.Context, filter *api.HistoryRequest) (*api.History, error) {
	return report[api.History](ctx, c, filter)
}

const (
	followInterval = 500 * time.Millisecond
	// followOverlap allows for entries that are stored late.
	followOverlap = 10 * time.Second
	// followMemory is how many entries are remembered, so that the window can go back with a clock and repeat none.
	followMemory = 100_000
)

// Follow calls each with what History returns, and then with what is new, until
// ctx ends or each fails. It outlasts agents that do not answer, reporting each
// failure to lost.
func (c *Client) Follow(ctx context.Context, filter *api.HistoryRequest, each func(*api.History) error, lost func(error)) error {
	page, err := c.History(ctx, filter)
	if err != nil {
		return err
	}
	filter = filter.CloneVT()
	filter.Limit = 0
	if page.GetTruncated() {
		filter.AfterUnixNs = page.GetRepairs()[0].Ended()
	}
	seen, floor := map[string]int64{}, filter.GetAfterUnixNs()
	for {
		fresh := &api.History{IncompleteCells: page.GetIncompleteCells()}
		for _, entry := range page.GetRepairs() {
			key := entry.GetId() + entry.GetPause().String() // a pause that is timed late is news
			if _, known := seen[key]; !known {
				seen[key] = entry.Ended()
				fresh.Repairs = append(fresh.Repairs, entry)
			}
		}
		if err := each(fresh); err != nil {
			return err
		}
		// While a cell is missing the window stays, so that its entries come when it does.
		after := filter.GetAfterUnixNs()
		if n := len(page.GetRepairs()); n > 0 && (len(page.GetIncompleteCells()) == 0 || page.GetTruncated()) {
			after = max(after, min(page.GetRepairs()[n-1].Ended(), time.Now().UnixNano())-int64(followOverlap))
		}
		if slowest := page.GetSlowestClockUnixNs(); slowest != 0 {
			after = min(after, slowest-int64(followOverlap))
		}
		if filter.AfterUnixNs = max(after, floor); len(seen) > followMemory {
			floor = filter.GetAfterUnixNs()
			maps.DeleteFunc(seen, func(_ string, ended int64) bool { return ended <= floor })
		}
		for page = nil; page == nil; {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(followInterval):
			}
			if page, err = c.History(ctx, filter); err != nil && ctx.Err() == nil {
				lost(err)
			}
		}
	}
}

// Switchover moves a shard's primary to a replica, or for "" to the preferred one.
// Open transactions get a grace, or the default for zero.
func (c *Client) Switchover(ctx context.Context, shard, to string, grace time.Duration) (*api.Repair, error) {
	request := &api.SwitchoverRequest{Asker: c.asker(), Shard: shard, To: to, GraceMs: uint32(grace.Milliseconds())}
	return change[api.Repair](ctx, c, anyCell, request)
}

// LongTransactions returns a line for each that a planned move of a shard would wait for. If it can't find out, it returns none.
func (c *Client) LongTransactions(ctx context.Context, shard string) (lines []string) {
	open, _ := report[api.Transactions](ctx, c, &api.TransactionsRequest{Fleet: c.fleet, Shard: shard})
	for _, name := range open.GetLong() {
		lines = append(lines, shard+" has a long transaction, which is ended if it outlasts its grace: "+name)
	}
	return lines
}

// Failover replaces a shard's primary without its help. The waiver may be nil.
func (c *Client) Failover(ctx context.Context, shard string, waiver *api.Waiver) (*api.Repair, error) {
	return change[api.Repair](ctx, c, anyCell, &api.FailoverRequest{Asker: c.asker(), Shard: shard, Waiver: waiver})
}

// Replace starts a replica's replacement, through an agent of its own cell. If to names a host, it is made and pinned there.
func (c *Client) Replace(ctx context.Context, replica, to string) (*api.Repair, error) {
	shard, err := c.Shard(ctx, replica)
	if err != nil {
		return nil, err
	}
	for _, sighting := range shard.GetInspection().GetReplicas() {
		switch m := sighting.GetMember(); {
		case m.GetId() != replica:
		case to == "":
			return change[api.Repair](ctx, c, m.GetCell(), &api.ReplaceRequest{Asker: c.asker(), Replica: replica})
		default:
			return change[api.Repair](ctx, c, m.GetCell(), &api.MoveRequest{Asker: c.asker(), Shard: shard.GetShard(), Replica: replica, To: to, Pin: true})
		}
	}
	return nil, fmt.Errorf("%s is not one of the replicas that `cellmend status %s` lists", replica, shard.GetShard())
}

// Placement says what runs where.
func (c *Client) Placement(ctx context.Context) (*api.Placement, error) {
	return report[api.Placement](ctx, c, new(api.PlacementRequest))
}

// Move starts a replica's replacement on a host of its cell, or for "" on the emptiest.
func (c *Client) Move(ctx context.Context, cell, shard, replica, to string) (*api.Repair, error) {
	return change[api.Repair](ctx, c, cell, &api.MoveRequest{Asker: c.asker(), Shard: shard, Replica: replica, To: to})
}

// Restart ends one run of a replica that is no primary, and starts another.
func (c *Client) Restart(ctx context.Context, cell, shard, replica string, bootID uint64) (*api.Repair, error) {
	return change[api.Repair](ctx, c, cell, &api.RestartRequest{Asker: c.asker(), Shard: shard, Replica: replica, BootId: bootID})
}

// RemoveShard fences a shard, and commits its last record. With lost, members that do not answer are taken to be gone for good.
func (c *Client) RemoveShard(ctx context.Context, shard string, lost bool) (*api.Repair, error) {
	return change[api.Repair](ctx, c, anyCell, &api.RemoveShardRequest{Asker: c.asker(), Shard: shard, Lost: lost})
}

// RemoveHost has a cell forget a host that has stopped, and that no shard needs.
func (c *Client) RemoveHost(ctx context.Context, cell, host string) error {
	_, err := change[api.Empty](ctx, c, cell, &api.RemoveHostRequest{Asker: c.asker(), Host: host})
	return err
}

// LongTransactionsIn is LongTransactions for each shard whose primary is in a cell or on a host. It soon gives up on those that are slow.
func (c *Client) LongTransactionsIn(ctx context.Context, scope string) []string {
	const atOnce, patience = 32, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	drain, _ := c.Drain(ctx, scope)
	lines := make([][]string, len(drain.GetShards()))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, shard := range drain.GetShards() {
		asking.Go(func() error {
			if ctx.Err() == nil {
				lines[i] = c.LongTransactions(ctx, shard)
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return slices.Concat(lines...)
}
