package shard

import (
	"cmp"

	"cellmend/api"
)

// Inherit gives a record that is about to be committed what lasts from term to term: its shard's origin, the check of hosts and the retired
// observers. The spec may be nil. A shard that was made with no id takes its primary's boot id, which is random, for one.
func Inherit(next *api.Record, spec *api.Spec, first bool, primaryBoot uint64) {
	if next.GetOrigin() == nil {
		next.Origin = &api.Origin{Id: cmp.Or(spec.GetOriginId(), primaryBoot), Since: next.GetTerm()}
		if first && spec.GetOriginId() != 0 {
			next.Origin.Since = 0
		}
	}
	next.HostsChecked = next.GetHostsChecked() || spec.GetHostsChecked()
	next.RetiredObservers = LatestRetired(next, spec)
	if o := next.GetOrigin(); o.GetGroup() == "" {
		o.Group, o.Engine, o.Slot, o.Slots = spec.GetGroup(), spec.GetEngine(), spec.GetSlot(), spec.GetSlots()
	}
}

// FleetID is the id that a record's shard was made with, which its whole fleet shares, or 0 if it had none.
func FleetID(r *api.Record) uint64 {
	if r.GetOrigin().GetSince() != 0 {
		return 0
	}
	return r.GetOrigin().GetId()
}

// OtherFleet reports whether two fleets' ids differ. One that is not known matches any.
func OtherFleet(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// Unrelated reports whether two records are of different shards that have one name, as when a fleet was made again.
// Every release passes an origin on to the next record, so only one from before an id was given may lack it. The
// exception is a last record, which 0.2 makes from nothing.
func Unrelated(a, b *api.Record) bool {
	if a == nil || b == nil || Removed(a) || Removed(b) || a.GetOrigin().GetId() == b.GetOrigin().GetId() {
		return false
	}
	return FleetID(a) != 0 || FleetID(b) != 0 || a.GetTerm() >= b.GetOrigin().GetSince() && b.GetTerm() >= a.GetOrigin().GetSince()
}

// Stranger describes a replica whose record is unrelated to its shard's.
const Stranger = "a replica of another fleet of the same name"
