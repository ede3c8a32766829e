package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// maxRounds bounds the rounds of switchovers, since failovers and operators may keep moving the primaries.
const maxRounds = 3

// settleTime lets a shard become healthy before it is left out, as it does just after a restart of its replica or its agent.
const settleTime = 5 * time.Second

// Balancing says what to even out, besides the primaries.
type Balancing struct {
	Replicas bool
	// Spare hosts neither get nor lose replicas.
	Spare  []string
	DryRun bool
}

// Balance is what was moved, or would be.
type Balance struct {
	Replicas  []Move `json:"replicas"`
	Primaries []Move `json:"primaries"`
	// Skipped names the shards that were not healthy, or were held.
	Skipped []string `json:"skipped"`
	// SlowHosts would have been given more primaries, but for their disks.
	SlowHosts []string `json:"slow_hosts"`
	// FullHosts were given nothing, since they are sick or have no slack.
	FullHosts []string `json:"full_hosts"`
	// Hot names the shards that weighed more than one, and Pinned the replicas that had to stay.
	Hot    []string `json:"hot"`
	Pinned []string `json:"pinned"`
	// Parted names the hot replicas that were restarted to give each a process to itself.
	Parted []string `json:"parted"`
}

// Rebalance returns what it has done, even if it fails.
func (j *Job) Rebalance(ctx context.Context, b Balancing) (Balance, error) {
	done := Balance{[]Move{}, []Move{}, []string{}, []string{}, []string{}, []string{}, []string{}, []string{}}
	fleet, err := j.Client.Placement(ctx)
	if err != nil {
		return done, err
	}
	for start := time.Now(); !b.DryRun && time.Since(start) < settleTime && slices.ContainsFunc(fleet.GetShards(), unsettled) && sched.Rest(ctx, 10*firstLook); {
		if fleet, err = j.Client.Placement(ctx); err != nil {
			return done, err
		}
	}
	for _, name := range b.Spare {
		if FindHost(fleet, name) == nil {
			return done, cmp.Or(CheckCurrent(fleet), fmt.Errorf("no agent knows a host %q, and nothing was changed", name))
		}
	}
	first := fleet
	done.noteWeights(fleet)
	if b.Replicas && b.DryRun {
		done.Replicas = append(done.Replicas, planReplicas(fleet, b.Spare)...)
	} else if b.Replicas {
		for moves := planReplicas(fleet, b.Spare); len(moves) > 0; moves = planReplicas(fleet, b.Spare) {
			moved, err := j.moveReplicas(ctx, fleet, moves)
			done.Replicas = append(done.Replicas, moved...)
			if full, ok := errors.AsType[noRoom](err); ok {
				j.say("leaving %s as it is: %v", full.host, full.error)
				b.Spare = append(slices.Clip(b.Spare), full.host)
			} else if err != nil {
				return done, err
			}
			if fleet, err = j.awaitHealth(ctx, shardsOf(moved)); err != nil {
				return done, err
			}
			keepWeights(fleet, first)
		}
	}
	// A shard that was still settling, or that an operator touched meanwhile, may need another round.
	for round := 1; ; round++ {
		done.Skipped = done.Skipped[:0]
		for _, s := range fleet.GetShards() {
			if !movable(s) && !s.GetRemoved() {
				done.Skipped = append(done.Skipped, s.GetName())
			}
		}
		moves := planPrimaries(fleet)
		switch {
		case b.DryRun || len(moves) == 0:
			done.Primaries, done.SlowHosts = append(done.Primaries, moves...), passedOver(fleet)
			done.Parted, err = j.partHot(ctx, fleet, b.DryRun)
			return done, err
		case round > maxRounds:
			return done, fmt.Errorf("the fleet keeps changing, and %d primaries are still to move, such as that of %s", len(moves), moves[0].Shard)
		}
		moved, err := j.movePrimaries(ctx, moves)
		if done.Primaries = append(done.Primaries, moved...); err != nil {
			return done, err
		}
		if fleet, err = j.awaitHealth(ctx, shardsOf(moved)); err != nil {
			return done, err
		}
		keepWeights(fleet, first)
	}
}

// noteWeights lists what will keep the counts from being even.
func (b *Balance) noteWeights(fleet *api.Placement) {
	for _, h := range fleet.GetHosts() {
		if h.GetNoSlack() {
			b.FullHosts = append(b.FullHosts, h.GetName())
		}
	}
	for _, s := range fleet.GetShards() {
		hot := s.GetLeadWeight() > 1
		for _, r := range s.GetReplicas() {
			if hot = hot || r.GetWeight() > 1; r.GetPinned() {
				b.Pinned = append(b.Pinned, r.GetId())
			}
		}
		if hot {
			b.Hot = append(b.Hot, s.GetName())
		}
	}
}

// movePrimaries returns the moves that it made. It leaves out a shard that has changed, or been held, since they were planned.
func (j *Job) movePrimaries(ctx context.Context, moves []Move) ([]Move, error) {
	var (
		count   atomic.Int64
		skipped sync.Map
	)
	moved, err := each(moves, func(m Move) error {
		if report, err := j.Client.Shard(ctx, m.Shard); err == nil && !m.stillSuits(report) {
			skipped.Store(m, true)
			return nil
		}
		if err := j.switchOver(ctx, m.Shard, m.Replica); err != nil {
			return fmt.Errorf("switching %s over to %s: %w", m.Shard, m.Replica, err)
		}
		j.say("%d of %d: %s leads, on %s", count.Add(1), len(moves), m.Replica, m.To)
		return nil
	})
	return slices.DeleteFunc(moved, func(m Move) bool { _, was := skipped.Load(m); return was }), err
}

// stillSuits reports whether a primary is where it was when its move was planned, with no order against the move.
func (m Move) stillSuits(report *api.ShardReport) bool {
	record := report.GetInspection().GetRecord()
	target := shard.Member(record, m.Replica)
	forbids := func(h *api.Hold) bool {
		return h.GetKind() == api.HoldKind_HOLD_KIND_REPAIRS || repair.Covers(h, m.Shard, target)
	}
	return target != nil && shard.Primary(record).GetHost() == m.From && !slices.ContainsFunc(report.GetHolds(), forbids)
}

// switchOver moves a shard's primary to a replica, or for "" to the preferred one, once an agent has a turn for it.
func (j *Job) switchOver(ctx context.Context, name, to string) error {
	for _, line := range j.Client.LongTransactions(ctx, name) {
		j.say("%s", line)
	}
	return j.await(ctx, func() error {
		_, err := j.Client.Switchover(ctx, name, to, j.Grace)
		if api.Refused(err, api.Code_CODE_BUSY) {
			return waitFor("a turn (%v)", err)
		}
		return err
	})
}

func unsettled(s *api.PlacedShard) bool {
	return s.GetHealth() != api.Health_HEALTH_HEALTHY && !s.GetRemoved()
}

func shardsOf(moves []Move) map[string]bool {
	shards := map[string]bool{}
	for _, m := range moves {
		shards[m.Shard] = true
	}
	return shards
}

// awaitHealth returns the fleet once the named shards are all healthy.
func (j *Job) awaitHealth(ctx context.Context, shards map[string]bool) (*api.Placement, error) {
	return j.awaitFleet(ctx, func(fleet *api.Placement) error {
		ill := slices.DeleteFunc(slices.Clone(fleet.GetShards()), func(s *api.PlacedShard) bool { return !shards[s.GetName()] || !unsettled(s) })
		if len(ill) == 0 {
			return nil
		}
		return pending{fmt.Sprintf("%d shards to be healthy: see `cellmend explain %s`", len(ill), ill[0].GetName()), ^uint64(len(ill))}
	})
}

// noRoom is a host's refusal of a replica that was to move there.
type noRoom struct {
	error
	host string
}

func (j *Job) moveReplicas(ctx context.Context, fleet *api.Placement, moves []Move) ([]Move, error) {
	var count atomic.Int64
	return each(moves, func(m Move) error {
		_, err := j.Client.Move(ctx, FindHost(fleet, m.From).GetCell(), m.Shard, m.Replica, m.To)
		switch {
		case err == nil || api.Refused(err, api.Code_CODE_BUSY): // a replacement that is under way already does as well
			err = j.awaitReplacement(ctx, m)
		case m.To != "" && api.Refused(err, api.Code_CODE_UNAVAILABLE):
			return noRoom{err, m.To}
		}
		if err != nil {
			return fmt.Errorf("moving %s off %s: %w", m.Replica, m.From, err)
		}
		j.say("%d of %d: %s has left %s", count.Add(1), len(moves), m.Replica, m.From)
		return nil
	})
}

// awaitReplacement returns once a replica is out of its cohort, and has been retired if its host is there to do that.
func (j *Job) awaitReplacement(ctx context.Context, m Move) error {
	var outSince time.Time
	return j.awaitShard(ctx, m.Shard, func(report *api.ShardReport) error {
		if shard.Member(report.GetInspection().GetRecord(), m.Replica) != nil {
			return pending{fmt.Sprintf("the replacement of %s: see `cellmend status %s`", m.Replica, m.Shard), catchingUp(report)}
		}
		if old := sighting(report, m.Replica); old == nil || old.GetUnreachable() != "" {
			return nil
		}
		// A replica outlives its host's process, and nothing can retire it then.
		if outSince = cmp.Or(outSince, time.Now()); time.Since(outSince) > lastLook {
			fleet, _ := j.Client.Placement(ctx) // with no report, the next look decides
			if host := FindHost(fleet, m.From); host != nil && !host.GetAlive() {
				j.say("%s still runs, since %s is down and can't retire it", m.Replica, m.From)
				return nil
			}
		}
		return pending{fmt.Sprintf("%s to be retired: see `cellmend status %s`", m.Replica, m.Shard), catchingUp(report)}
	})
}
