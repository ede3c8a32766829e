package text

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/shard"
)

// Overview writes the fleet by cell, with its stores, groups and holds.
func Overview(o *api.Overview) string {
	var p page
	counts := o.GetCounts()
	p.line("fleet %s, seen from %s: %s: %d healthy, %d degraded, %d down, %d unknown", o.GetFleet(), o.GetAgent(),
		counted(counts.GetTotal(), "shard"), counts.GetHealthy(), counts.GetDegraded(), counts.GetDown(), counts.GetUnknown())
	if summary := o.GetFailovers().GetSummary(); summary != "" {
		p.line("%s", summary)
	}
	if stores := o.GetStores(); len(stores) > 0 && stores[0].GetReach() == api.Reach_REACH_DOWN {
		p.line("Writes and replica repairs do not need the global store, and go on.")
	}
	p.gatewaysDown(o)
	p.promotedGroups(o)
	p.oldConfigurations(o)
	if exposed := o.GetExposed(); len(exposed) > 0 {
		p.line("EXPOSED: %s (%s). The global store was reopened, so until a shard's term is renewed its failover needs every cell.", counted(len(exposed), "shard"), some(exposed))
	}
	if busy := o.GetKeepingClientsWaiting(); len(busy) > 0 {
		p.line("New clients are REFUSED or kept waiting at %s (%s). `cellmend status SHARD` says why.", counted(len(busy), "replica"), some(busy))
	}
	if n := o.GetAwaitingRestart(); n > 0 {
		p.line("On %s, a declared setting waits for a restart: run `cellmend roll`.", counted(n, "replica"))
	}

	var cells, stores, groups, builds, shards [][]string
	for _, c := range o.GetCells() {
		answering, _ := splitAgents(c)
		healthy, faults := number(c.GetHealthyReplicas()), number(c.GetFaults())
		if len(answering) == 0 || c.GetUnknownReplicas() > 0 && c.GetUnknownReplicas() == c.GetReplicas() {
			healthy, faults = "?", "?"
		}
		replicas := number(c.GetReplicas())
		if c.GetIncomplete() {
			replicas += "+"
		}
		cells = append(cells, []string{
			c.GetName(), fmt.Sprintf("%d/%d", len(answering), len(c.GetAgents())), healthy + "/" + replicas,
			number(c.GetPrimaries()), faults, cellView(c, o.GetNowUnixMs()),
		})
	}
	for _, b := range o.GetBuilds() {
		builds = append(builds, []string{b.GetBuild(), number(b.GetAgents()), number(b.GetHosts()), number(b.GetReplicas())})
	}
	for _, s := range o.GetStores() {
		stores = append(stores, storeRow(s, o.GetNowUnixMs()))
	}
	for _, g := range o.GetGroups() {
		groups = append(groups, []string{g.GetName(), number(g.GetShards()), api.Word(g.GetMode()), policy(g.GetPolicy()), strings.Join(g.GetPreferredCells(), ",")})
	}
	for _, s := range o.GetShards() {
		view := "live"
		if s.GetStale() {
			view = "STALE"
		}
		if s.GetExposed() {
			view += "; EXPOSED"
		}
		shards = append(shards, []string{s.GetName(), health(s.GetHealth()), s.GetPrimary(), shard.FormatTerm(s.GetTerm()), view})
	}
	p.table("CELL AGENTS HEALTHY-REPLICAS PRIMARIES FAULTS VIEW", cells)
	p.farCells(o)
	p.machines(o)
	p.busiest(o)
	p.table("STORE STATE FOR PROBLEM", stores)
	p.gateways(o)
	p.table("GROUP SHARDS MODE POLICY PREFERS", groups)
	p.groupBackups(o)
	p.table("BUILD AGENTS HOSTS REPLICAS", builds)
	if err := operator.TooOld(o); err != nil {
		p.gap()
		p.line("Planned moves are REFUSED: %v.", err)
	}
	p.holds(o.GetHolds(), o.GetNowUnixMs())
	p.table("SHARD HEALTH PRIMARY TERM VIEW", shards)
	if n := len(o.GetFaults()); n > 0 {
		p.gap()
		p.line("%s: see `cellmend faults`.", counted(n, "open fault"))
	}
	if unseen := o.GetUnseenCells(); len(unseen) > 0 {
		p.gap()
		p.line("Faults in %s are UNKNOWN: no agent vouches for some replicas there.", list(unseen))
	}
	return p.String()
}

func splitAgents(c *api.CellLine) (answering, silent []string) {
	for _, a := range c.GetAgents() {
		if a.GetUnreachable() == "" {
			answering = append(answering, a.GetName())
		} else {
			silent = append(silent, a.GetName())
		}
	}
	return answering, silent
}

// cellView says how far a cell's line can be trusted.
func cellView(c *api.CellLine, nowMs int64) string {
	answering, silent := splitAgents(c)
	var notes []string
	switch {
	case len(answering) == 0 && c.GetAsOfUnixMs() == 0:
		return "UNREACHABLE: no agent has answered"
	case len(answering) == 0:
		return "STALE: its agents are unreachable; as of " + age(nowMs, c.GetAsOfUnixMs()) + " ago"
	case c.GetStale():
		notes = append(notes, "STALE in part")
	default:
		notes = append(notes, "live")
	}
	if n := c.GetUnknownReplicas(); n > 0 {
		notes = append(notes, counted(n, "replica")+" unknown")
	}
	if len(silent) > 0 {
		notes = append(notes, "no answer from "+list(silent))
	}
	if down := c.GetHostsDown(); len(down) > 0 {
		notes = append(notes, "hosts down: "+some(down))
	}
	return strings.Join(notes, "; ")
}

func storeRow(s *api.StoreLine, nowMs int64) []string {
	var members []string
	if down := s.GetMembersDown(); len(down) > 0 {
		members = append(members, fmt.Sprintf("%d of its %d members DOWN: %s", len(down), s.GetMembers(), list(down)))
	}
	if unknown := s.GetMembersUnknown(); len(unknown) > 0 {
		members = append(members, "no word yet from "+list(unknown))
	}
	unheard := ""
	if cells := s.GetUnheardCells(); len(cells) > 0 {
		unheard = "for the agents that answer, and unknown for " + list(cells) + "; "
	}
	switch s.GetReach() {
	case api.Reach_REACH_UP:
		return []string{s.GetName(), "up", "", strings.Join(members, "; ")}
	case api.Reach_REACH_DOWN:
		return []string{s.GetName(), "DOWN", age(nowMs, s.GetSinceUnixMs()), unheard + "unreachable or not writable: " + s.GetProblem()}
	case api.Reach_REACH_PARTIAL:
		return []string{s.GetName(), "PARTIAL", age(nowMs, s.GetSinceUnixMs()), strings.Join(append([]string{"down for " + some(s.GetDownFor()) + ": " + s.GetProblem()}, members...), "; ")}
	default:
		return []string{s.GetName(), "UNKNOWN", "", strings.Join(append([]string{cmp.Or(s.GetProblem(), "its cell's agents are unreachable")}, members...), "; ")}
	}
}

func (p *page) holds(holds []*api.Hold, nowMs int64) {
	var rows [][]string
	for _, h := range holds {
		kind, ends := "hold", "when released"
		if h.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES {
			kind, ends = "drain", "when undrained"
		}
		if h.GetUntilUnixMs() != 0 {
			ends = "in " + age(h.GetUntilUnixMs(), nowMs)
		}
		rows = append(rows, []string{kind, h.GetScope(), age(nowMs, h.GetSinceUnixMs()), ends, h.GetBy(), h.GetReason()})
	}
	p.table("ORDER SCOPE AGE ENDS BY REASON", rows)
}

// Faults writes the open faults, one a line.
func Faults(o *api.Overview) string {
	var p page
	p.faults(o.GetFaults(), o.GetNowUnixMs())
	switch unseen := o.GetUnseenCells(); {
	case len(o.GetFaults()) > 0:
	case len(unseen) > 0:
		p.line("No open fault is known, but those in %s are UNKNOWN.", list(unseen))
	default:
		p.line("No open faults.")
	}
	return p.String()
}

func (p *page) faults(faults []*api.OpenFault, nowMs int64) {
	var rows [][]string
	for _, open := range faults {
		f := open.GetFault()
		rows = append(rows, []string{api.Word(f.GetScope()), f.GetShard(), f.GetReplica(), f.GetName(), age(nowMs, f.GetSinceUnixMs()), waiting(open)})
	}
	p.table("SCOPE SHARD REPLICA FAULT AGE WAITS-FOR", rows)
}

// waiting says what a fault waits for.
func waiting(open *api.OpenFault) string {
	f := open.GetFault()
	waits := f.GetWaitsFor()
	switch {
	case f.GetWait() != api.Wait_WAIT_NONE:
		waits = cmp.Or(waits, api.Word(f.GetWait()))
	case f.GetScope() == api.Scope_SCOPE_REPORT:
		waits = cmp.Or(waits, "only reported: "+f.GetEvidence())
	default:
		waits = cmp.Or(waits, "nothing: being repaired")
	}
	if f.GetStuck() {
		waits = fmt.Sprintf("STUCK after %s: %s", counted(f.GetAttempts(), "attempt"), waits)
	}
	if open.GetStale() {
		waits = "STALE: " + waits
	}
	return waits
}

// Caveats lists what limits the fleet-wide list of faults.
func Caveats(o *api.Overview) string {
	var p page
	for _, c := range o.GetCells() {
		if c.GetStale() {
			p.line("cell %s: %s", c.GetName(), cellView(c, o.GetNowUnixMs()))
		}
	}
	for _, s := range o.GetStores() {
		if reach := s.GetReach(); reach == api.Reach_REACH_DOWN || reach == api.Reach_REACH_PARTIAL {
			row := storeRow(s, o.GetNowUnixMs())
			p.line("%s store: %s for %s: %s", row[0], row[1], row[2], row[3])
		}
	}
	p.gatewaysDown(o)
	return p.String()
}

// Loss writes what would stop without a cell or a host.
func Loss(l *api.Loss) string {
	var p page
	unknown := ""
	if n := len(l.GetUnknown()); n > 0 {
		unknown = fmt.Sprintf(", and the fate of %d is UNKNOWN", n)
	}
	p.line("If %s were lost now, with its %s: %s would go on, %d would fail over, %d would stop%s.", l.GetScope(),
		counted(l.GetReplicas(), "replica"), counted(l.GetGoOn(), "shard"), len(l.GetFailOver()), len(l.GetStop()), unknown)
	if len(l.GetFailOver()) > 0 {
		p.line("Would fail over: %s", some(l.GetFailOver()))
	}
	if len(l.GetStores())+len(l.GetUnknownStores()) == 0 {
		p.line("No store would stop.")
	}
	p.carrying(l)
	p.casualties("WOULD-STOP", l.GetStores(), l.GetStop())
	p.casualties("UNKNOWN", l.GetUnknownStores(), l.GetUnknown())
	if stale := l.GetStaleCells(); len(stale) > 0 {
		p.gap()
		p.line("STALE: no agent answers in %s, so the replicas there were asked directly. The silent count as lost, unless this may be the side that is cut off.", list(stale))
	}
	return p.String()
}

func (p *page) casualties(title string, stores, shards []*api.Casualty) {
	var rows [][]string
	for _, c := range stores {
		rows = append(rows, []string{"store", c.GetName(), c.GetWhy()})
	}
	for _, c := range shards {
		rows = append(rows, []string{"shard", c.GetName(), c.GetWhy()})
	}
	p.table(title+" NAME WHY", rows)
}

// HoldOutcome writes how far a hold, a drain or the end of one got.
func HoldOutcome(o *api.HoldOutcome) string {
	var p page
	hold := o.GetHold()
	switch drain := hold.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES; {
	case hold.GetReleased() && !o.GetWasInForce():
		p.line("Nothing of the kind was in force on %s in the cells reached. Other scopes may cover it: `cellmend status` lists them.", hold.GetScope())
	case hold.GetReleased() && drain:
		p.line("%s may have primaries again.", hold.GetScope())
	case hold.GetReleased():
		p.line("The hold on %s is released.", hold.GetScope())
	case drain:
		p.line("Primaries are kept away from %s until `cellmend undrain %s`.", hold.GetScope(), hold.GetScope())
	case len(o.GetUnboundCells()) > 0:
		p.line("The hold on %s is in force only in the cells that it reached.", hold.GetScope())
	case hold.GetUntilUnixMs() != 0:
		p.line("No automatic repair runs in %s until %s.", hold.GetScope(), stamp(time.UnixMilli(hold.GetUntilUnixMs())))
	default:
		p.line("No automatic repair runs in %s until `cellmend release %s`.", hold.GetScope(), hold.GetScope())
	}
	if cells := o.GetUnreachedCells(); len(cells) > 0 {
		p.line("COULD NOT REACH %s: %s. Agents there act as before until they hear of this.", counted(len(cells), "cell"), list(cells))
	}
	if agents := o.GetUnreachedAgents(); len(agents) > 0 {
		p.line("Not confirmed by: %s. Each will learn of it from a store or another agent.", list(agents))
	}
	if stores := o.GetUnreachedStores(); len(stores) > 0 {
		p.line("Stores that did not take it: %s. Stores that did: %s.", list(stores), cmp.Or(list(o.GetStored()), "none"))
	}
	return p.String()
}

// DrainProgress says in one line how many primaries are left, and what holds them up.
func DrainProgress(d *api.Drain) string {
	line := counted(len(d.GetShards()), "shard") + " left to move"
	if !d.GetGlobalStoreUp() {
		return line + ", waiting for the global store"
	}
	for _, open := range d.GetFaults() {
		if f := open.GetFault(); f.GetWait() != api.Wait_WAIT_NONE && f.GetWait() != api.Wait_WAIT_TURN {
			return Clean(fmt.Sprintf("%s; %s waits for %s", line, f.GetShard(), waiting(open)))
		}
	}
	return line
}
