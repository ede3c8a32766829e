package gateways

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
)

// Agents pass on their last word of each gateway, and the newest wins. So one that has restarted still knows a dead gateway, and
// one that has missed beats or a farewell does not report a sound one. A word has an age and no date, since the agents' clocks may differ.

// News returns the last word of each gateway, in the order of Lines, and with the farewells.
func (r *Roster) News() (news []*api.GatewayNews) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// It is rounded up, so that a word which goes back and forth never gets younger.
	ageMs := func(at time.Time) uint64 { return uint64(time.Since(at).Milliseconds() + 1) }
	for _, l := range r.listed {
		if !l.answered.IsZero() {
			news = append(news, &api.GatewayNews{Beat: &api.GatewayBeat{Name: l.Name, Addr: l.Addr}, Listed: true, AgeMs: ageMs(l.answered)})
		}
	}
	for _, a := range r.remembered() {
		news = append(news, &api.GatewayNews{Beat: a.beat, AgeMs: ageMs(a.heard)})
	}
	return news
}

// Learn takes what News returned in another agent, or in an earlier run of this one, at most delay ago.
func (r *Roster) Learn(news []*api.GatewayNews, delay time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range news {
		beat := n.GetBeat()
		if n.GetAgeMs() > uint64(forgetAfter.Milliseconds()) || checkBeat(beat) != nil {
			continue
		}
		latest := time.Now().Add(-time.Duration(n.GetAgeMs()) * time.Millisecond)
		earliest, known := latest.Add(-delay), r.announced[beat.GetName()]
		switch {
		case n.GetListed():
			for _, l := range r.listed {
				if l.Name == beat.GetName() && l.Addr == beat.GetAddr() && earliest.After(l.answered) {
					l.answered = earliest
				}
			}
		case earliest.After(known.heard):
			r.note(beat, earliest)
		case beat.GetLeaving() && latest.After(known.heard) && time.Since(known.heard) > wordLasts:
			// A farewell follows the last beat so closely that the delay can hide their order.
			r.note(beat, known.heard)
		}
	}
}

// remembered returns the announced gateways by name, after it has dropped those that are to be forgotten.
func (r *Roster) remembered() (all []announced) {
	maps.DeleteFunc(r.announced, func(_ string, a announced) bool { return time.Since(a.heard) > forgetAfter })
	for _, name := range slices.Sorted(maps.Keys(r.announced)) {
		all = append(all, r.announced[name])
	}
	return all
}
