package courier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/console/operator"
)

// The courier knows its own drains by their reasons, and ends no other.
const (
	reasonPrefix = "Kubernetes: "
	forCordon    = reasonPrefix + "the node is cordoned"
	forEviction  = reasonPrefix + "a pod is being evicted"
	forDeletion  = reasonPrefix + "the node has been deleted"
	forUpgrade   = reasonPrefix + "its pod is being replaced"
)

// orders are what the courier asks of agents about a host.
type orders interface {
	// drain begins a drain, or with no reason ends one. Agents refuse one that a shard or a store could not bear.
	drain(ctx context.Context, host *api.PlacedHost, reason string) error
	// spare fails unless the host has no primary, and every shard and store can do without it and all that are drained or down.
	spare(ctx context.Context, host string) error
}

type agents struct{ *operator.Client }

func (a agents) drain(ctx context.Context, host *api.PlacedHost, reason string) error {
	request := &api.HoldRequest{
		Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: host.GetName(), Reason: reason, Release: reason == "", IfVersion: new(host.GetLastDrain().GetVersion()),
	}
	if reason != "" {
		if err := a.CheckLevels(ctx); err != nil {
			return err
		}
	}
	_, err := a.Hold(ctx, request)
	return err
}

func (a agents) spare(ctx context.Context, host string) error {
	drain, err := a.Drain(ctx, host)
	if err != nil {
		return err
	}
	if left := drain.GetShards(); len(left) > 0 {
		return fmt.Errorf("it still has %d primaries, such as that of %s", len(left), left[0])
	}
	return a.CheckDrain(ctx, host)
}

func (p *place) drainedFor(reason string) bool {
	drain := p.host.GetLastDrain()
	return p.host.GetDrained() && !drain.GetReleased() && strings.HasPrefix(drain.GetReason(), reason)
}

// steer drains the nodes that are leaving, lets each go while that is safe, and takes back those that stay.
func (s *shift) steer(ctx context.Context, v *view) {
	evicted, contested := map[*place]bool{}, false
	for _, p := range v.places {
		// An earlier courier's evictions are known only by their drains.
		if p.drainedFor(forEviction) {
			s.evictions.assume(p.name)
		}
		evicted[p] = s.evictions.pending(p.name, p.cordoned, s.ReturnAfter.Duration, time.Now())
		contested = contested || evicted[p] && p.host.GetAlive() && !p.host.GetDrained()
	}
	upgrading := s.nextPod(v)
	for _, p := range v.places {
		// Tools often cordon many nodes, and then empty them in an order of their own. A node that is only cordoned must not keep their first one waiting.
		givesWay := contested && p.anchor != nil && p.anchor.DeletionTimestamp == nil && p.running()
		var err error
		switch {
		case evicted[p] || p.cordoned && !givesWay:
			err = s.letGo(ctx, v, p)
		case p == upgrading:
			err = errors.Join(s.cluster.hold(ctx, p.node, true), s.replacePod(ctx, v, p))
		default:
			err = s.keep(ctx, p)
		}
		s.said.Log("holding "+p.name, err)
	}
}

func (s *shift) letGo(ctx context.Context, v *view, p *place) error {
	reason := forEviction
	if p.cordoned {
		reason = forCordon
	}
	unsafe := s.vacate(ctx, v, p, reason)
	if unsafe == nil && p.anchor != nil && !released(p.anchor) {
		slog.Info("a node may go", "node", p.name)
	}
	var unplaced error
	// With its anchor deleted, nothing would keep `kubectl drain` from calling this node empty.
	if unsafe != nil && p.host.GetAlive() && !p.host.GetDrained() {
		unplaced = s.cluster.placeAnchor(ctx, p.node)
	}
	return errors.Join(unsafe, unplaced, s.cluster.hold(ctx, p.node, unsafe != nil))
}

// vacate drains a node, and fails unless it could be switched off now.
func (s *shift) vacate(ctx context.Context, v *view, p *place, reason string) error {
	switch {
	case v.placement == nil:
		return errors.New("no agent can tell whether it is needed")
	case p.hostName == "" && !p.seated:
		return nil
	case p.host == nil:
		return errors.New("it has parts of the fleet, but no host that agents know: see `cellmend status`")
	// A drained host's replicas are not replaced, so a dead node that has been cordoned is left to the agents.
	case !p.host.GetDrained() && (p.ready || p.host.GetAlive()):
		if err := s.orders.drain(ctx, p.host, reason); err != nil {
			return err
		}
		slog.Info("drained a node", "node", p.name, "host", p.hostName, "reason", reason)
	}
	if time.Since(s.restarted) < restartTime {
		return errors.New("a store's member is being restarted")
	}
	return s.orders.spare(ctx, p.hostName)
}

// keep holds a node, and ends the courier's drain of it.
func (s *shift) keep(ctx context.Context, p *place) error {
	if err := s.cluster.placeAnchor(ctx, p.node); err != nil {
		return err
	}
	// The drain ends only in a later pass, which shows whether the node was evicted before the budget held it again.
	if released(p.pod) || released(p.anchor) {
		return s.cluster.hold(ctx, p.node, true)
	}
	if !p.drainedFor(reasonPrefix) || !p.running() || p.anchor == nil {
		return nil
	}
	if err := s.orders.drain(ctx, p.host, ""); err != nil {
		return err
	}
	slog.Info("undrained a node", "node", p.name, "host", p.hostName)
	s.stirred = time.Now()
	return nil
}
