package shard

import "cellmend/api"

// WaivedCause is the cause in a record that was committed under a waiver.
const WaivedCause = "failover-accepting-data-loss"

// Answering returns the sightings whose replicas answered their latest request.
func Answering(sightings []*api.Sighting) (found []*api.Sighting) {
	for _, s := range sightings {
		if s.GetUnreachable() == "" && s.GetStatus() != nil {
			found = append(found, s)
		}
	}
	return found
}

// LongestLog returns the replica with the highest position of those that answer, member or not, or nil.
func LongestLog(sightings []*api.Sighting) (best *api.Sighting) {
	for _, s := range Answering(sightings) {
		if PositionOf(best.GetStatus().GetPosition()).Before(PositionOf(s.GetStatus().GetPosition())) {
			best = s
		}
	}
	return best
}

// WaiverOf is what an operator agrees to who has been shown an inspection.
func WaiverOf(shown *api.Inspection) *api.Waiver {
	w := &api.Waiver{Term: shown.GetRecord().GetTerm(), Replicas: shown.GetAwaited(), Keep: LongestLog(shown.GetReplicas()).GetStatus().GetPosition()}
	for _, s := range Answering(shown.GetReplicas()) {
		w.Shown = append(w.Shown, s.GetMember())
	}
	return w
}
