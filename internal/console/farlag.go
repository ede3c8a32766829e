package console

import (
	"cmp"

	"cellmend/api"
	"cellmend/internal/shard"
)

// farLagOf returns how far a replica is behind, or nil unless it is at a far site and has answered.
func farLagOf(s *api.Sighting) *api.FarLag {
	vitals := s.GetStatus().GetVitals()
	if s.GetUnreachable() != "" || !shard.Far(s.GetStatus().GetRecord(), s.GetMember()) {
		return nil
	}
	lag := &api.FarLag{Replicas: 1, Bytes: vitals.GetLagBytes(), Micros: vitals.GetLagMicros(), Furthest: s.GetMember().GetId()}
	if vitals.GetLagUnknown() {
		lag.Unknown = 1
	}
	return lag
}

// farLag is a replica's part in its cell's lag. That of a far one is unknown if it was not heard, or has yet to hear of the shard's newest term.
func (s *shardView) farLag(r *replicaView, term uint64) *api.FarLag {
	switch {
	case r.heard() && r.term == term:
		return r.farLag
	case !shard.Far(s.record, &api.Member{Cell: r.cell}):
		return nil
	case r.heard():
		return &api.FarLag{Replicas: 1, Bytes: r.farLag.GetBytes(), Micros: r.farLag.GetMicros(), Furthest: r.id, Unknown: 1}
	}
	return &api.FarLag{Unknown: 1}
}

// AddFarLag returns the lag of two sets of replicas together. Either may be nil.
func AddFarLag(a, b *api.FarLag) *api.FarLag {
	if a == nil || b.GetMicros() > a.GetMicros() {
		a, b = b, a
	}
	if b == nil {
		return a
	}
	return &api.FarLag{
		Replicas: a.GetReplicas() + b.GetReplicas(), Unknown: a.GetUnknown() + b.GetUnknown(),
		Bytes: a.GetBytes() + b.GetBytes(), Micros: a.GetMicros(), Furthest: cmp.Or(a.GetFurthest(), b.GetFurthest()),
	}
}
