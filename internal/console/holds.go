package console

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const (
	// obeyTimeout is how long one try of a hold waits for the repairs under way.
	obeyTimeout = time.Minute
	maxHold     = 365 * 24 * time.Hour
)

// Holds lists the holds and drains in force.
func (c *Console) Holds() []*api.Hold {
	now := c.Sched.Wall()
	return slices.DeleteFunc(c.Directory.Holds(), func(h *api.Hold) bool { return !repair.InForce(h, now) })
}

// newest returns the hold of the same kind and scope as like, in force or not, or nil.
func (c *Console) newest(like *api.Hold) *api.Hold {
	return c.Directory.Hold(like.GetKind(), like.GetScope())
}

// holdCommand names the command that a request stands for.
func holdCommand(kind api.HoldKind, release bool) string {
	switch drain := kind == api.HoldKind_HOLD_KIND_PRIMARIES; {
	case drain && release:
		return "undrain"
	case drain:
		return "drain"
	case release:
		return "release"
	default:
		return "hold"
	}
}

func (c *Console) hold(from transport.Peer, request *api.HoldRequest) (*api.HoldOutcome, error) {
	entry := &api.Repair{Fault: holdCommand(request.GetKind(), request.GetRelease()), Detail: request.GetScope()}
	if request.GetForMs() > 0 {
		entry.Detail += fmt.Sprintf(" for %s", time.Duration(request.GetForMs())*time.Millisecond)
	}
	if request.GetReason() != "" {
		entry.Detail += ": " + request.GetReason()
	}
	return carryOut(c, from, order{request.GetAsker(), entry}, func(by string) (*api.HoldOutcome, *api.Repair, error) {
		now, came := c.Sched.Wall(), arrival{c.Sched.Now(), c.Directory.Hold(request.GetKind(), request.GetScope())}
		if request.GetForMs() > 0 {
			now = c.holdClock.now()
		}
		hold := &api.Hold{
			Kind: request.GetKind(), Scope: request.GetScope(), Released: request.GetRelease(),
			Reason: request.GetReason(), By: by, SinceUnixMs: now.UnixMilli(), GraceMs: request.GetGraceMs(),
		}
		if request.GetForMs() > 0 {
			hold.ForMs, hold.UntilUnixMs = request.GetForMs(), now.UnixMilli()+request.GetForMs()
		}
		if err := c.checkHold(request, hold, entry); err != nil {
			return nil, nil, err
		}
		impose := func(hold *api.Hold) (*api.HoldOutcome, error) { return c.impose(hold, came) }
		if hold.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES && (!hold.GetReleased() || request.IfVersion != nil) {
			impose = func(drain *api.Hold) (*api.HoldOutcome, error) { return c.imposeDrain(drain, request) }
		}
		outcome, err := impose(hold)
		if cells := outcome.GetUnreachedCells(); len(cells) > 0 {
			entry.Detail += " (did not reach " + strings.Join(cells, ", ") + ")"
		}
		return outcome, nil, err
	})
}

// checkHold refuses a bad request, and fills in the shard and replica of its entry.
func (c *Console) checkHold(request *api.HoldRequest, hold *api.Hold, entry *api.Repair) error {
	scope, drain := request.GetScope(), request.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES
	switch {
	case !drain && request.GetKind() != api.HoldKind_HOLD_KIND_REPAIRS:
		return api.Refuse(api.Code_CODE_INVALID, "unknown kind of hold %d", request.GetKind())
	case len(request.GetReason()) > maxReason:
		return api.Refuse(api.Code_CODE_INVALID, "the reason is longer than %d bytes", maxReason)
	case request.GetForMs() < 0 || request.GetForMs() > maxHold.Milliseconds():
		return api.Refuse(api.Code_CODE_INVALID, "a hold lasts for a positive time of at most %s, or until it is released", maxHold)
	case !drain && !request.GetRelease() && strings.TrimSpace(request.GetReason()) == "":
		return api.Refuse(api.Code_CODE_INVALID, "a hold needs a reason")
	case c.isPlace(scope) || !drain && scope == repair.FleetScope:
		return nil
	}
	name, err := c.shardOf(scope)
	switch {
	case err == nil && !drain:
		if entry.Shard = name; scope != name {
			entry.Replica = scope
		}
		return nil
	case request.GetRelease() && c.newest(hold) != nil:
		return nil // its replica or host has been removed since
	case drain:
		return c.unknown("cell or host", scope)
	case api.Refused(err, api.Code_CODE_NOT_FOUND):
		return c.unknown("replica, shard, host or cell", scope)
	default:
		return err
	}
}

// arrival is when an order came, and the newest of its kind and scope that this agent knew then.
type arrival struct {
	at    time.Time
	known *api.Hold
}

func overtaken(hold *api.Hold) error {
	return api.Refuse(api.Code_CODE_BUSY, "another command has changed the hold on %s meanwhile: see `cellmend status`, and try again", hold.GetScope())
}

// impose gives an order above every earlier one that an agent knows. One from a fast clock may be in no store.
func (c *Console) impose(hold *api.Hold, came arrival) (*api.HoldOutcome, error) {
	c.gather(hold.GetScope(), false) // every answer brings its agent's holds
	// If this agent was held up, the operator may have given up and gone on, and those answers may be from before that.
	if c.Sched.Now().Sub(came.at) > timing.Default().Pause {
		if c.gather(hold.GetScope(), false); !c.newest(hold).EqualVT(came.known) {
			return nil, overtaken(hold)
		}
	}
	return c.give(hold)
}

// give spreads an order once. If it meets a newer one, that may have been given after this took effect and its command was
// interrupted. So only the command, if it still runs, may give it again.
func (c *Console) give(hold *api.Hold) (*api.HoldOutcome, error) {
	wasInForce := repair.InForce(c.newest(hold), c.Sched.Wall())
	hold.Version = max(hold.GetVersion(), store.NextHoldVersion(c.newest(hold).GetVersion()))
	missed, _ := c.Stores.PutHold(hold) // if it fails, every store is listed as missed
	outcome, repairing := c.spread(hold, missed)
	if now := c.newest(hold); !now.EqualVT(hold) && (!hold.Counted() || !now.EqualVT(store.EndOf(hold))) {
		return nil, overtaken(hold)
	}
	if len(repairing) > 0 {
		return nil, api.Refuse(api.Code_CODE_BUSY, "the hold stands, but a repair that began before it is still running on %s: give the command again to wait for that", strings.Join(repairing, ", "))
	}
	outcome.WasInForce = wasInForce
	return outcome, nil
}

// spread waits until every live agent obeys a hold, which all but the missed stores have just taken. An
// agent that does not confirm it may go on repairing under its lease, so a cell counts as reached only after that.
// It also names the agents that are running, and have had their time to finish a repair that the hold forbids.
func (c *Console) spread(hold *api.Hold, missed []string) (_ *api.HoldOutcome, repairing []string) {
	outcome, binds := &api.HoldOutcome{Hold: hold, UnreachedStores: missed}, c.Sched.Now().Add(timing.Default().Store().HoldBinds())
	forbids := hold.GetKind() == api.HoldKind_HOLD_KIND_REPAIRS && !hold.GetReleased()
	if !slices.Contains(missed, GlobalStore) {
		outcome.Stored = append(outcome.Stored, GlobalStore)
	}
	// An agent is waited for only if it shows that it is running.
	greeted := map[*peer]bool{}
	replies := askAgents(c, obeyTimeout, obeyTimeout, func(p *peer) (*api.Hold, error) {
		if err := c.greet(p); err != nil {
			return nil, err
		}
		greeted[p] = true
		return call(c, p, &api.ObeyRequest{Fleet: c.Config.Fleet, Hold: hold}, obeyTimeout, c.obey)
	})
	obeyed := map[string]int{}
	for _, r := range replies {
		if r.err != nil {
			outcome.UnreachedAgents = append(outcome.UnreachedAgents, r.peer.at.Name)
			timedOut := errors.Is(r.err, errLate) || errors.Is(r.err, transport.ErrSilent)
			if forbids && timedOut && greeted[r.peer] && c.greet(r.peer) == nil {
				repairing = append(repairing, r.peer.at.Name)
			}
			continue
		}
		obeyed[r.peer.cell]++
		c.Directory.LearnHold(r.answer)
	}
	for _, cell := range c.latest().Cells {
		stored := !slices.Contains(missed, cell.Name)
		if stored {
			outcome.Stored = append(outcome.Stored, cell.Name)
		}
		n := obeyed[cell.Name]
		if n == 0 || n < len(cell.Agents) && !stored {
			outcome.UnreachedCells = append(outcome.UnreachedCells, cell.Name)
		}
		switch {
		case n == len(cell.Agents) || !forbids:
		case stored:
			c.Sched.Sleep(max(binds.Sub(c.Sched.Now()), 0))
		case slices.Contains(missed, GlobalStore) || c.mayLieIn(hold.GetScope(), cell):
			// Other cells' replicas it changes only through the global store, which would tell it.
			outcome.UnboundCells = append(outcome.UnboundCells, cell.Name)
		}
	}
	return outcome, repairing
}

// mayLieIn reports whether a scope may take in a replica of a cell. A shard may have an observer in any.
func (c *Console) mayLieIn(scope string, cell config.Cell) bool {
	if c.isPlace(scope) {
		return scope == cell.Name || slices.ContainsFunc(cell.Hosts, func(h config.Host) bool { return h.Name == scope })
	}
	if scope == repair.FleetScope {
		return true
	}
	name, err := c.shardOf(scope)
	member := shard.Member(c.Directory.Record(name), scope)
	return err != nil || member == nil || member.GetCell() == cell.Name
}

func (c *Console) greet(p *peer) error {
	_, err := call(c, p, &api.HelloRequest{Fleet: c.Config.Fleet}, answerTimeout(), c.hello)
	return err
}

func (c *Console) obey(request *api.ObeyRequest) (*api.Hold, error) {
	if err := c.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	if request.GetHold().GetScope() == "" {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the hold has no scope")
	}
	c.Directory.LearnHold(request.GetHold())
	c.holdClock.witness(request.GetHold())
	c.Agent.Obey(request.GetHold())
	return c.newest(request.GetHold()), nil
}
