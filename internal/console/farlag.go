package console

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// farLagOf returns how far a replica is behind, or nil unless it is at a far site and has answered.
func farLagOf(s *api.Sighting) *api.FarLag {
	vitals := s.GetStatus().GetVitals()
	if s.GetUnreachable() != "" || !shard.Far(s.GetStatus().GetRecord(), s.GetMember()) {
		return nil
	}
	return &api.FarLag{Replicas: 1, Bytes: vitals.GetLagBytes(), Micros: vitals.GetLagMicros(), Furthest: s.GetMember().GetId()}
}

// AddFarLag returns the lag of two sets of replicas together. Either may be nil.
func AddFarLag(a, b *api.FarLag) *api.FarLag {
	if a == nil || b.GetMicros() > a.GetMicros() {
		a, b = b, a
	}
	if b == nil {
		return a
	}
	return &api.FarLag{Replicas: a.GetReplicas() + b.GetReplicas(), Bytes: a.GetBytes() + b.GetBytes(), Micros: a.GetMicros(), Furthest: a.GetFurthest()}
}
