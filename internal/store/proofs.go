package store

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/placement"
)

// proofs remembers which registrations have a good signature, since checking one is slow. A host writes
// its own registrations, so it could otherwise name itself an observer of any shard, or a member's replacement.
type proofs struct {
	signer placement.Signer
	log    *slog.Logger
	// checked has, by key in the store, the registration that was last checked.
	checked map[string]proof
}

type proof struct {
	replica *api.Registration
	good    bool
	at      time.Time
}

func newProofs(signer placement.Signer, log *slog.Logger) *proofs {
	return &proofs{signer, log, map[string]proof{}}
}

func (p *proofs) good(replica *api.Registration, now time.Time) bool {
	key := replicaKey(replica)
	if known, checked := p.checked[key]; checked && known.replica.EqualVT(replica) {
		return known.good
	}
	good := p.signer.Proves(replica)
	if p.checked[key] = (proof{replica, good, now}); !good {
		p.log.Warn("ignoring a replica that no agent or operator has placed", "replica", replica.GetMember().GetId(), "host", replica.GetMember().GetHost())
	}
	return good
}

func (p *proofs) forget(replica *api.Registration) { delete(p.checked, replicaKey(replica)) }

// believed deletes, from some registrations of a shard, those for which there is only their host's word.
func (d *directory) believed(e *shardEntry, replicas []*api.Registration) []*api.Registration {
	if len(replicas) == 0 {
		return replicas
	}
	record, spec := valueOf[api.Record](&e.record), cmp.Or(valueOf[api.Spec](&e.spec), d.keptSpecs[e.name])
	return slices.DeleteFunc(replicas, func(r *api.Registration) bool {
		return placement.NeedsProof(r, record, spec) && !d.proofs.good(r, d.s.Wall())
	})
}

// Ignored is a registration that agents do not believe, and when this one first saw it.
type Ignored struct {
	Replica *api.Registration
	Since   time.Time
}

// Ignored implements Directory.
func (d *directory) Ignored() (all []Ignored) {
	for _, p := range d.proofs.checked {
		if p.good {
			continue
		}
		// It may be another cell's, or a record may have named it since.
		if e := d.shards.peek(p.replica.GetShard()); slices.ContainsFunc(e.replicas, p.replica.EqualVT) {
			if len(d.believed(e, []*api.Registration{p.replica})) == 0 {
				all = append(all, Ignored{p.replica, p.at})
			}
		}
	}
	slices.SortFunc(all, func(a, b Ignored) int { return compareReplicas(a.Replica, b.Replica) })
	return all
}
