package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/placement"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// firstShard is the one that events are about. Any others have their replicas on
// the same machines, and suffer whatever hits a machine, an agent, a link or a store.
const firstShard = "s1"

// simShard is one shard of the fleet, with its clients and its judge.
type simShard struct {
	*fleet
	name   string
	judge  *judge
	oracle *oracle
	load   *load
	// replicas lists all that have ever been placed, in that order.
	replicas []*replica
	spec     *api.Spec
	// joining is a replica that the spec has been given, until it is placed for that.
	joining *replica
	// tolerated is the lowest k that the shard has had or been asked to have.
	tolerated int
	// informed holds the cells in which an agent or a replica has had a record.
	informed map[*cell]bool
}

func newShard(f *fleet, name string) *simShard {
	sh := &simShard{fleet: f, name: name, tolerated: int(f.shape.K), informed: map[*cell]bool{}}
	sh.judge, sh.oracle = newJudge(sh), newOracle(sh)
	sh.load = newLoad(sh)
	return sh
}

// reach sets off the events that wait for a moment with no packet.
func (sh *simShard) reach(moment Moment, agentName, replicaID string) {
	if sh.name == firstShard {
		sh.net.reach(moment, agentName, replicaID, nil)
	}
}

// create places a new shard's replicas, and makes its spec.
func (sh *simShard) create() error {
	shape, prefix := sh.shape, strings.TrimPrefix(sh.name+"-", firstShard+"-")
	free := slices.Clone(sh.machines)
	sh.spec = &api.Spec{
		Shard: sh.name, Revision: 1, Generation: 1, Engine: engineName, Slots: 1, ReplaceAfterMs: 2000, HostsChecked: true,
		Policy: &api.Policy{Durability: shape.Durability, K: shape.K}, TrustReboots: shape.TrustReboots,
	}
	if shape.Durability == api.Durability_DURABILITY_CROSS_REGION {
		sh.spec.Policy.Regions = spannedRegions()
	}
	if shape.FarCells != "" {
		sh.spec.Policy.Regions = sh.nearAndFar()
	}
	for i, cellName := range strings.Split(shape.Cohort+shape.Observers, "") {
		at := slices.IndexFunc(free, func(m *machine) bool { return m.cell.name == cellName })
		m := free[at]
		free = slices.Delete(free, at, at+1)
		observer := i >= len(shape.Cohort)
		placed, err := sh.place(m, prefix+strings.Replace(m.name, "-host", "", 1), observer, 1)
		if err != nil {
			return err
		}
		if !observer {
			sh.spec.Cohort = append(sh.spec.Cohort, placed.GetMember())
		}
	}
	sh.spec.FirstPrimary = sh.spec.Cohort[0].GetId()
	return nil
}

func (sh *simShard) place(m *machine, id string, observer bool, generation uint64) (*api.Registration, error) {
	placed := new(api.Registration)
	request := &api.PlaceRequest{Fleet: fleetName, Replica: &api.Registration{
		Shard: sh.name, Member: &api.Member{Id: id}, Engine: engineName, Observer: observer, Generation: generation,
	}}
	self := transport.Peer{Name: operatorName, Role: transport.RoleOperator}
	signer := placement.Signer{Notary: transport.PlainNotary(self), Fleet: fleetName}
	if err := signer.Sign(request.GetReplica(), m.name, sh.judge.newest(), sh.spec); err != nil {
		return nil, err
	}
	return placed, sh.net.Dial(sh.operator, self).Call(repair.HostEndpoint(m.self), request, placed, time.Second)
}

// present lists the replicas that have been neither retired nor lost for good.
func (sh *simShard) present() []*replica {
	return slices.DeleteFunc(slices.Clone(sh.replicas), func(r *replica) bool { return r.retired || r.dead() })
}

// primary is that of the newest committed record, or the one meant to be first.
func (sh *simShard) primary() *replica {
	return sh.replica(cmp.Or(sh.judge.newest().GetPrimary(), sh.spec.GetFirstPrimary()))
}

func (sh *simShard) followers() []*replica {
	primary := sh.primary()
	return slices.DeleteFunc(sh.present(), func(r *replica) bool { return r == primary })
}

// known is the newest record that a running replica has. After a restore it may
// be older than the newest committed.
func (sh *simShard) known() (record *api.Record) {
	for _, r := range sh.replicas {
		record = shard.Newer(record, r.status().GetRecord())
	}
	return record
}
