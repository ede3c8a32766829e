package plan

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/placement"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// placementsLevel is the first protocol level at which placements are signed and shown.
const placementsLevel = 4

func (a *applier) signer() placement.Signer {
	return placement.Signer{Notary: a.Notary, Fleet: a.cfg.Fleet}
}

// below names a cell's agents and hosts that are below a protocol level.
func below(level uint32, cell *store.CellListing) (names []string) {
	for _, agent := range cell.Agents {
		if agent.GetLevel() < level {
			names = append(names, agent.GetName())
		}
	}
	for _, h := range cell.Hosts {
		if h.Host.GetLevel() < level && !h.Host.GetRemoved() {
			names = append(names, h.Host.GetName())
		}
	}
	return names
}

// checksHosts reports whether shards are to serve only the hosts that they are placed on. Once
// any does, no host can keep new shards open to itself by saying that it runs an old release.
func (s State) checksHosts() bool {
	return len(s.Outdated) == 0 || slices.ContainsFunc(s.Specs, (*api.Spec).GetHostsChecked)
}

// dropUnproven leaves out the replicas for which there is only their host's word, as agents do.
func (a *applier) dropUnproven(state *State) {
	records, specs := map[string]*api.Record{}, map[string]*api.Spec{}
	for _, record := range state.Records {
		records[record.GetShard()] = record
	}
	for _, spec := range state.Specs {
		specs[spec.GetShard()] = spec
	}
	state.Replicas = slices.DeleteFunc(state.Replicas, func(r *api.Registration) bool {
		return placement.NeedsProof(r, records[r.GetShard()], specs[r.GetShard()]) && !a.signer().Proves(r)
	})
}

// endorse signs the placements that 0.3 made, and those whose signers come from another authority than the operator.
// A shard whose replicas all have theirs then checks its callers from its next term on. One that has to wait for a later apply works as before.
func (a *applier) endorse(plan *Plan, state State) error {
	if !state.checksHosts() {
		return nil
	}
	shards := map[string]*Shard{}
	for i := range plan.Shards {
		shards[plan.Shards[i].Spec.GetShard()] = &plan.Shards[i]
	}
	var first error
	failed, silent := map[string]bool{}, map[string]bool{}
	inParallel(a.sched, state.Replicas, func(r *api.Registration) {
		if s := shards[r.GetShard()]; s != nil {
			if err := a.endorseReplica(s, r, silent); err != nil {
				failed[r.GetShard()], first = true, cmp.Or(first, fmt.Errorf("%s on %s: %w", r.GetMember().GetId(), r.GetMember().GetHost(), err))
			}
		}
	})
	// Such a host may have an observer of any shard, which would be shut out unsigned.
	for name, s := range shards {
		if len(state.Unlisted) > 0 && !s.Spec.GetHostsChecked() {
			failed[name], first = true, cmp.Or(first, fmt.Errorf("any on %s, which has not registered", state.Unlisted[0]))
		}
	}
	if first != nil {
		plan.Undone = append(plan.Undone, fmt.Sprintf("the placements of %d shards are left for a later apply to sign, as with %v", len(failed), first))
	}
	for name, s := range shards {
		if !s.Spec.GetHostsChecked() && !failed[name] {
			s.Spec.HostsChecked, s.Spec.Revision = true, max(s.Spec.GetRevision(), s.was.GetRevision()+1, shard.EpochStart(state.Epoch)+1)
		}
	}
	return nil
}

func (a *applier) endorseReplica(s *Shard, r *api.Registration, silent map[string]bool) error {
	member := r.GetMember()
	target := shard.Identity(a.cfg.Fleet, r.GetShard(), member)
	// A replica goes on running when its host is upgraded. Only one that the record does not name needs to show anything.
	if status := new(api.Status); !s.Spec.GetHostsChecked() && shard.Member(s.record, member.GetId()) == nil {
		err := a.net.Call(transport.Replica(member), &api.StatusRequest{Target: target}, status, askTimeout)
		if err == nil && status.GetLevel() < placementsLevel {
			return fmt.Errorf("it still runs %s, which `cellmend roll` ends", status.GetBuild())
		}
	}
	placedNow := slices.ContainsFunc(s.Place, func(p *api.Registration) bool { return p.GetMember().GetId() == member.GetId() })
	if placedNow || r.GetPlacement() != nil && a.Notary.SameAuthority(r.GetPlacement()) {
		return nil
	}
	signed := r.CloneVT()
	if err := a.signer().Sign(signed, member.GetHost(), s.record, s.Spec); err != nil {
		return err
	}
	request := &api.EndorseRequest{Target: target, Placement: signed.GetPlacement()}
	if err := a.callHost(member.GetHost(), request, new(api.Empty), placeTimeout, silent); !api.Refused(err, api.Code_CODE_NOT_FOUND) {
		return err
	}
	return nil // it has been retired meanwhile
}
