package main

import (
	"slices"
	"time"
)

// outage is a time in which the global store was certainly down.
type outage struct{ from, to time.Time }

func (o outage) covers(t time.Time) bool { return t.After(o.from) && t.Before(o.to) }

// judgeHistory checks what the clients sent and got back. A read may be behind by readLag.
func judgeHistory(v *verdict, events []event, outages []outage, readLag time.Duration) {
	byKey := map[string][]event{}
	for _, e := range events {
		byKey[e.Key] = append(byKey[e.Key], e)
	}
	for _, counter := range byKey {
		judgeCounter(v, counter, readLag)
	}
	for _, o := range outages {
		first := map[string]event{}
		for _, e := range events {
			if e.Kind != acknowledged || !e.Direct || !o.covers(e.Start) || !o.covers(e.End) {
				continue
			}
			if _, seen := first[e.Shard]; !seen {
				first[e.Shard] = e
			}
			v.expect(onePrimary, first[e.Shard].Via == e.Via, "%v and %v", first[e.Shard], e)
		}
	}
}

func only(events []event, kinds ...kind) []event {
	return slices.DeleteFunc(slices.Clone(events), func(e event) bool { return !slices.Contains(kinds, e.Kind) })
}

func find(events []event, match func(event) bool) (event, bool) {
	if i := slices.IndexFunc(events, match); i >= 0 {
		return events[i], true
	}
	return event{}, false
}

func within(part, whole int64) bool { return part&^whole == 0 }

func judgeCounter(v *verdict, events []event, readLag time.Duration) {
	writes := only(events, acknowledged, refused, unknown)
	answers := only(events, acknowledged, read)
	values := only(events, acknowledged, read, localRead, finalRead)
	finals := only(events, finalRead)
	for _, w := range writes {
		e, found := find(values, func(e event) bool { return w.times(e.Value) > 1 })
		v.expect(notTwice, !found, "%v is more than once in %v", w, e)
		if w.Kind == refused {
			e, found := find(values, func(e event) bool { return w.times(e.Value) > 0 })
			v.expect(notRefused, !found, "%v is in %v", w, e)
		}
		if w.Kind == acknowledged && len(finals) > 0 {
			e, found := find(append(finals, w), func(e event) bool { return w.times(e.Value) == 0 })
			v.expect(notLost, !found, "%v is not in %v", w, e)
		}
	}
	for _, a := range answers {
		horizon := a.Start
		if a.Kind == read {
			horizon = horizon.Add(-readLag)
		}
		e, found := find(answers, func(e event) bool { return e.End.Before(horizon) && !within(e.Value, a.Value) })
		v.expect(notStale, !found, "%v came after %v", a, e)
		// What an increment found is a state of the counter too.
		e, found = find(answers, func(e event) bool {
			return !within(e.Value, a.Value-a.Delta) && !within(a.Value, e.Value)
		})
		v.expect(oneOrder, !found, "%v and %v", a, e)
	}
	if len(finals) == 0 {
		return
	}
	var sent int64
	for _, w := range writes {
		sent += w.Delta
		if w.Kind == acknowledged && w.Earlier != 0 {
			v.expect(inOrder, within(w.Earlier&finals[0].Value, w.Value), "%v was sent after %#x, and then %v", w, w.Earlier, finals[0])
		}
	}
	for _, e := range values {
		if e.Kind == read && e.Earlier+e.Later != 0 {
			v.expect(readsInOrder, within(e.Earlier&finals[0].Value, e.Value) && e.Later&e.Value == 0, "%v was sent after %#x and before %#x", e, e.Earlier, e.Later)
		}
		switch e.Kind {
		case finalRead:
			v.expect(copiesAgree, e.Value == finals[0].Value && within(e.Value, sent), "%v and %v, of %#x sent", e, finals[0], sent)
		case localRead:
			v.expect(localCommitted, within(e.Value, finals[0].Value), "%v, and then %v", e, finals[0])
		default:
			v.expect(notUndone, within(e.Value, finals[0].Value), "%v, and then %v", e, finals[0])
		}
	}
}
