package placement

import (
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Signer makes and reads one fleet's signed placements.
type Signer struct {
	Notary transport.Notary
	Fleet  string
}

// Sign gives a registration the signature that places it on a host. The record is its shard's newest, and it and the spec may be nil.
func (s Signer) Sign(replica *api.Registration, host string, record *api.Record, spec *api.Spec) (err error) {
	replica.Placement, err = s.Notary.Sign(&api.ReplicaPlacement{
		Fleet: s.Fleet, Replica: essence(replica, host), Term: record.GetTerm(), HostsChecked: Checked(record, spec),
	})
	return err
}

// Open reads a placement that an agent or an operator of the fleet has signed.
func (s Signer) Open(signed *api.Signed) (*api.ReplicaPlacement, error) {
	placed := new(api.ReplicaPlacement)
	if err := s.Notary.Open(signed, placed, transport.RoleAgent, transport.RoleOperator); err != nil {
		return nil, err
	}
	if placed.GetFleet() != s.Fleet {
		return nil, fmt.Errorf("the placement is of fleet %q, not %q", placed.GetFleet(), s.Fleet)
	}
	return placed, nil
}

// Proves reports whether a registration has a good signature, which says what the registration does.
func (s Signer) Proves(replica *api.Registration) bool {
	placed, err := s.Open(replica.GetPlacement())
	return err == nil && Describes(placed, replica)
}

// Describes reports whether a placement is that of a registered replica, in the part that it has now.
func Describes(placed *api.ReplicaPlacement, replica *api.Registration) bool {
	return placed.GetReplica().EqualVT(essence(replica, replica.GetMember().GetHost()))
}

// essence is what a placer decides. The addresses are the host's to choose.
func essence(r *api.Registration, host string) *api.Registration {
	return &api.Registration{
		Shard: r.GetShard(), Member: &api.Member{Id: r.GetMember().GetId(), Host: host}, Engine: r.GetEngine(),
		Observer: r.GetObserver(), Replaces: r.GetReplaces(), Requested: r.GetRequested(), Generation: r.GetGeneration(),
	}
}

// Checked reports whether a shard serves only the hosts that it is placed on. Either argument may be nil.
func Checked(record *api.Record, spec *api.Spec) bool {
	return record.GetHostsChecked() || spec.GetHostsChecked()
}

// NeedsProof reports whether a registration must be proved before it is believed. A host can register any replica.
func NeedsProof(replica *api.Registration, record *api.Record, spec *api.Spec) bool {
	host, id := replica.GetMember().GetHost(), replica.GetMember().GetId()
	return Checked(record, spec) && !names(record.GetCohort(), host, id) && !names(spec.GetCohort(), host, id)
}

// anyReplica stands for whichever replica a host has.
const anyReplica = ""

func is(m *api.Member, host, id string) bool {
	return m.GetHost() == host && (id == anyReplica || m.GetId() == id)
}

func names(members []*api.Member, host, id string) bool {
	return slices.ContainsFunc(members, func(m *api.Member) bool { return is(m, host, id) })
}

// spent reports whether a record shows that a placement has no more use: what it was made for has happened, or never will.
// Its replica is then in the cohort, or is to be retired. So a host that keeps the signature gains nothing by it.
func spent(placed *api.ReplicaPlacement, record *api.Record) bool {
	r := placed.GetReplica()
	switch {
	case record.GetTerm() <= placed.GetTerm(), record.GetGeneration() < r.GetGeneration():
		return false
	case shard.Observer(record, r), shard.Member(record, r.GetReplaces()) != nil:
		return false
	}
	return !slices.Contains(record.GetWaived(), r.GetMember().GetId()) && !slices.Contains(record.GetWaived(), r.GetReplaces())
}
