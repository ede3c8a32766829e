package store

import (
	"cmp"
	"strings"
)

// A store's revision does not show that it has gone backward if etcd's tools have raised it, as their manual
// advises, or if other writes have. But a store that has its latest write has all the earlier ones.

// write is that of a record, a spec or a hold. No such key is ever deleted, so its revision never falls.
type write struct {
	revision int64
	key      string
}

// later breaks ties, so that agents which have seen the same writes agree.
func later(a, b write) write {
	if cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(a.key, b.key)) < 0 {
		return b
	}
	return a
}

// sawPair notes a key that the store showed under a mark.
func (l *link) sawPair(m *storeIdentity, p Pair) {
	lasts := strings.HasPrefix(p.Key, recordPrefix) || strings.HasPrefix(p.Key, specPrefix) || strings.HasPrefix(p.Key, holdPrefix)
	if lasts && m == l.mark && l.seen.id == m.id {
		l.seen.latest = later(l.seen.latest, write{p.Revision, p.Key})
	}
}

// checkLatest has the store reopened if it lacks the latest write that this agent, its cell or a host knows of.
func (l *link) checkLatest(m *storeIdentity) error {
	var latest write
	for _, known := range l.memories() {
		if known.id == m.id {
			latest = later(latest, known.latest)
		}
	}
	if latest.key == "" {
		return nil
	}
	result, err := l.do(m, &Txn{Then: []Op{Get(latest.key)}})
	if err != nil {
		return err
	}
	if found := result.Results[0].Pairs; len(found) == 0 || found[0].Revision < latest.revision {
		l.wentBackward(m, m.epoch)
		return ErrReopening
	}
	return nil
}
