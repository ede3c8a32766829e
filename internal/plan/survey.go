package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// read finds out what the fleet has: from the stores, and from the hosts where those may be behind.
func (a *applier) read() (state State, err error) {
	a.Progress("reading stores", 0, 1+len(a.cfg.Cells))
	state = State{Excess: a.Excess, Told: a.Told, GiveUp: a.GiveUp, Retire: a.Retire, NewID: a.sched.Rand().Uint64() | 1}
	err = a.persist("reading the global store", func() (err error) {
		if a.edit, err = a.admin.BeginEdit(); err == nil {
			state.Epoch, state.Unsettled = a.edit.Epoch(), !a.edit.Settled()
			state.Cells, err = a.admin.Cells()
		} else if a.DryRun && errors.Is(err, store.ErrUninitialised) {
			state.Epoch, state.Unsettled, err = 1, true, nil // the cells may remember a fleet, and a real run would then reopen it
		}
		if err == nil {
			state.Specs, err = a.admin.Specs()
		}
		if err == nil {
			state.Records, err = a.admin.Records()
		}
		return err
	})
	if err != nil {
		return state, err
	}
	// A store with no spec may have been emptied and marked again.
	state.Unsettled = state.Unsettled || len(state.Specs) == 0
	if err := a.readCells(&state); err != nil {
		return state, err
	}
	a.findSpecs(&state)
	a.dropUnproven(&state)
	a.findRecords(&state)
	state.Lost = a.findLost(state)
	return state, nil
}

// readCells reads them all at once, and adds what they have in the configuration's order.
func (a *applier) readCells(state *State) (err error) {
	parts, failures := map[string]State{}, map[string]error{}
	sched.Each(a.sched, a.cfg.Cells, func(cell config.Cell) {
		var part State
		failure := a.readCell(cell, &part)
		parts[cell.Name], failures[cell.Name] = part, failure
		a.Progress("reading stores", 1+len(parts), 1+len(a.cfg.Cells))
	})
	for _, cell := range a.cfg.Cells {
		part := parts[cell.Name]
		state.Replicas, state.Gone = append(state.Replicas, part.Replicas...), append(state.Gone, part.Gone...)
		state.Unheard, state.Unlisted = append(state.Unheard, part.Unheard...), append(state.Unlisted, part.Unlisted...)
		state.Uncertified, state.Held = append(state.Uncertified, part.Uncertified...), state.Held || part.Held
		state.PlainLocale = state.PlainLocale || part.PlainLocale
		state.Proofless = append(state.Proofless, part.Proofless...)
		state.Outdated, err = append(state.Outdated, part.Outdated...), cmp.Or(err, failures[cell.Name])
	}
	return err
}

// readCell waits for the hosts that run to register, since a store that was restored or emptied lacks their replicas until then.
func (a *applier) readCell(cell config.Cell, state *State) error {
	var listing *store.CellListing
	silent := map[string]bool{}
	err := a.persist("reading the store of cell "+cell.Name, func() (err error) {
		if listing, err = a.admin.Cell(cell.Name); err != nil {
			return err
		}
		sched.Each(a.sched, cell.Hosts, func(h config.Host) {
			if listing.Current[h.Name] || silent[h.Name] {
				return
			}
			if _, refusal := a.askHost(&api.Identity{Host: h.Name}, silent); api.Refused(refusal, api.Code_CODE_NOT_FOUND) {
				err = cmp.Or(err, fmt.Errorf("%w: %s runs, but has not registered there, which after a restore needs one of the cell's agents", store.ErrUnavailable, h.Name))
			}
		})
		return err
	})
	if err != nil {
		return err
	}
	state.Replicas = append(state.Replicas, listing.Replicas...)
	state.Outdated = append(state.Outdated, below(placementsLevel, listing)...)
	state.Uncertified = append(state.Uncertified, below(version.ClientCertificates, listing)...)
	state.PlainLocale = len(below(version.UnicodeLocale, listing)) > 0
	state.Held = slices.ContainsFunc(listing.Holds, func(h *api.Hold) bool {
		return h.GetKind() != api.HoldKind_HOLD_KIND_PRIMARIES && repair.InForce(h, a.sched.Wall())
	})
	state.Proofless = append(state.Proofless, below(version.PasswordProofs, listing)...)
	accounted := map[string]bool{}
	for _, h := range listing.Hosts {
		name := h.Host.GetName()
		alive := h.Alive && !silent[name]
		if accounted[name] = alive || h.Host.GetRemoved(); !alive {
			state.Gone = append(state.Gone, h.Host)
		}
	}
	for _, h := range cell.Hosts {
		if !accounted[h.Name] {
			state.Unheard = append(state.Unheard, h.Name)
		}
		if !accounted[h.Name] && !listing.Current[h.Name] {
			state.Unlisted = append(state.Unlisted, h.Name)
		}
	}
	return nil
}

// callHost calls a host, unless it is among the silent, to which it adds.
func (a *applier) callHost(name string, request, answer transport.Message, timeout time.Duration, silent map[string]bool) error {
	host, _, err := a.cfg.Host(name)
	if err != nil || silent[name] {
		return cmp.Or(err, transport.ErrDown)
	}
	err = a.net.Call(transport.Endpoint{Name: name, Addr: host.Addr}, request, answer, timeout)
	if errors.Is(err, transport.ErrDown) || errors.Is(err, transport.ErrSilent) {
		silent[name] = true
	}
	return err
}

func (a *applier) askHost(target *api.Identity, silent map[string]bool) (*api.Process, error) {
	process := new(api.Process)
	return process, a.callHost(target.GetHost(), &api.ProcessRequest{Target: target}, process, askTimeout, silent)
}

// findSpecs takes the specs that hosts have kept in place of older ones in the stores. Agents write those back, but
// may not have yet, and they would then overrule this apply. A host that does not answer is left to them.
func (a *applier) findSpecs(state *State) {
	index := map[string]int{}
	for i, spec := range state.Specs {
		index[spec.GetShard()] = i
	}
	inParallel(a.sched, a.cfg.Hosts(), func(host *api.Host) {
		if len(index) == 0 || slices.Contains(state.Unheard, host.GetName()) {
			return
		}
		kept, orders := new(api.KeptOrders), new(api.Orders)
		err := a.callHost(host.GetName(), &api.OrdersRequest{Fleet: a.cfg.Fleet}, kept, askTimeout, map[string]bool{})
		if err != nil || a.Notary.Open(kept.GetOrders(), orders, transport.RoleAgent) != nil {
			return
		}
		for _, spec := range orders.GetSpecs() {
			i, stored := index[spec.GetShard()]
			if stored && spec.GetRevision() > state.Specs[i].GetRevision() && !shard.OtherFleet(spec.GetOriginId(), state.Specs[i].GetOriginId()) {
				state.Specs[i] = spec
			}
		}
	})
}

// findRecords adds the records that replicas have and the stores have lost. Agents write those back, but may not have yet.
func (a *applier) findRecords(state *State) {
	records, specs, fleetID := map[string]*api.Record{}, map[string]bool{}, uint64(0)
	for _, record := range state.Records {
		records[record.GetShard()] = record
	}
	for _, spec := range state.Specs {
		specs[spec.GetShard()], fleetID = true, cmp.Or(fleetID, spec.GetOriginId())
	}
	doubted := slices.DeleteFunc(slices.Clone(state.Replicas), func(r *api.Registration) bool {
		return specs[r.GetShard()] && !shard.ReopenedSince(records[r.GetShard()].GetTerm(), state.Epoch)
	})
	silent := map[string]bool{}
	inParallel(a.sched, doubted, func(r *api.Registration) {
		process, _ := a.askHost(shard.Identity(a.cfg.Fleet, r.GetShard(), r.GetMember()), silent)
		switch found, known := process.GetPromise().GetRecord(), records[r.GetShard()]; {
		case found == nil:
		case shard.Unrelated(known, found) || known == nil && shard.OtherFleet(fleetID, shard.FleetID(found)):
			state.Foreign = append(state.Foreign, r)
		default:
			records[r.GetShard()] = shard.Newer(known, found)
		}
	})
	state.Records = slices.SortedFunc(maps.Values(records), func(x, y *api.Record) int { return cmp.Compare(x.GetShard(), y.GetShard()) })
}

// inParallel calls do for each item, placeWorkers at a time.
func inParallel[T any](s sched.Scheduler, queue []T, do func(T)) {
	sched.Each(s, make([]struct{}, min(len(queue), placeWorkers)), func(struct{}) {
		for len(queue) > 0 {
			item := queue[0]
			queue = queue[1:]
			do(item)
		}
	})
}
