package store

import (
	"cmp"
	"fmt"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
)

// foreign reports whether a record is of another fleet's shard, which only has the name of one of this fleet's.
func (d *directory) foreign(record *api.Record) bool {
	if record == nil {
		return false
	}
	e := d.shards.peek(record.GetShard())
	if known := valueOf[api.Record](&e.record); known != nil {
		return shard.Unrelated(known, record)
	}
	return shard.OtherFleet(cmp.Or(valueOf[api.Spec](&e.spec).GetOriginId(), d.fleetID), shard.FleetID(record))
}

// Foreign reports whether a record is of another fleet that has the same name. It does not yield.
func (s *Session) Foreign(record *api.Record) bool { return s.directory.foreign(record) }

// vet refuses the store if a value in it shows that it is of another fleet of the same name. The
// higher rank would otherwise win, and one fleet's records and specs would replace the other's.
func (s *side) vet(m *storeIdentity, p Pair) error {
	var other bool
	name, isRecord := strings.CutPrefix(p.Key, recordPrefix)
	name, isSpec := strings.CutPrefix(name, specPrefix)
	if p.Value == nil || !isRecord && !isSpec {
		return nil
	}
	switch e := s.d.shards.peek(name); {
	case isRecord && e.record.value != nil:
		record, _ := decodeMessage[api.Record](p.Key, p.Value) // absorb reports it
		other = shard.Unrelated(valueOf[api.Record](&e.record), record)
	case isSpec && e.spec.value != nil:
		spec, _ := decodeMessage[api.Spec](p.Key, p.Value)
		other = shard.OtherFleet(valueOf[api.Spec](&e.spec).GetOriginId(), spec.GetOriginId())
	}
	if !other {
		return nil
	}
	err := fmt.Errorf("%w: its %s and the one that this agent knows are of two fleets with one name. "+
		"Restore or empty the store that has the wrong one, with the agents that have used it stopped", ErrForeign, name)
	s.link.disown(m, err)
	return err
}

// disown refuses the store for as long as it has that mark.
func (l *link) disown(m *storeIdentity, why error) {
	l.disowned, l.whyDisowned = m.id, why
	l.adopt(nil)
	l.hurry.Broadcast()
}

// NoteAuthorities writes into a store which certificate authorities its fleet trusts, for a backup to carry.
func (a *Admin) NoteAuthorities(cell string, fingerprints []string) error {
	run, _, err := a.open(cell)
	if err == nil {
		_, err = run(&Txn{Then: []Op{Put(authorityKey, encode(0, []byte(strings.Join(fingerprints, " "))))}})
	}
	return err
}

// NotedAuthorities returns what NoteAuthorities wrote in a copy of a store, if anything.
func NotedAuthorities(read func(key string) []byte) ([]string, error) {
	_, body, err := decode(authorityKey, read(authorityKey))
	return strings.Fields(string(body)), err
}
