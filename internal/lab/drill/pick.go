package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/sched"
)

// How long a step waits for its targets to come out of earlier trouble.
const (
	pickPatience   = 15 * time.Second
	streamPatience = time.Second
	pickPause      = 20 * time.Millisecond
)

// A step looks among triesEach candidates for each that it wants, as if it wanted minWanted at least.
const (
	triesEach = 32
	minWanted = 8
)

const (
	// unfitShown is how many candidates a failed pick accounts for.
	unfitShown = 8
	otherRole  = "it has another role"
)

// errNoTarget means that nothing that matches was fit to be hit.
var errNoTarget = errors.New("too few of what its target matches answer and are out of other trouble")

// chosen is a named set.
type chosen struct {
	ready chan struct{}
	units []unit
}

func (r *run) set(ctx context.Context, name string) []unit {
	select {
	case <-r.sets[name].ready:
		return r.sets[name].units
	case <-ctx.Done():
		return nil
	}
}

// candidates is what a target matches, whatever its state: on every machine, and on this one.
type candidates struct{ all, local []unit }

// expectTargets arranges for each target to be matched once, however many of a
// stream's faults wait for that: it costs as much as the whole fleet. Those that
// depend on no set are matched now, before the timeline starts.
func (r *run) expectTargets() {
	byKind := map[string]func() []unit{}
	for _, s := range r.steps {
		r.sets[s.as] = &chosen{ready: make(chan struct{})}
		for _, t := range filter([]*target{s.target, s.peers}, func(t *target) bool { return t != nil }) {
			if byKind[t.kind] == nil {
				byKind[t.kind] = sync.OnceValue(func() []unit { return r.roster.units(t.kind) })
			}
			ofKind := byKind[t.kind]
			r.matches[t] = sync.OnceValue(func() candidates { return r.match(r.life, t, ofKind()) })
			if t.set == "" && t.shardsOf == "" && t.within == "" && t.except == "" {
				r.matches[t]()
			}
		}
	}
}

func (r *run) match(ctx context.Context, t *target, units []unit) candidates {
	if t.set != "" {
		units = r.set(ctx, t.set)
	}
	units = r.roster.matching(t, units)
	if t.shardsOf != "" {
		shards := map[string]bool{}
		for _, p := range partsOf(r.set(ctx, t.shardsOf)) {
			shards[p.Shard] = true
		}
		units = filter(units, func(u unit) bool { return shards[u.shard] })
	}
	keep := func(set string, inside bool) {
		if set != "" {
			names := namesOf(partsOf(r.set(ctx, set)))
			units = filter(units, func(u unit) bool {
				return inside == slices.ContainsFunc(u.parts, func(p lab.Process) bool { return names[p.Name] })
			})
		}
	}
	keep(t.within, true)
	keep(t.except, false)
	return candidates{units, filter(units, func(u unit) bool { return u.machine == r.Machine })}
}

// wanted is how many of those that match a target takes.
func (t *target) wanted(matches int) int {
	switch {
	case t.count > 0:
		return t.count
	case t.share > 0:
		return int(math.Ceil(t.share*float64(matches) - 1e-9))
	}
	return matches
}

func (t *target) counted() bool { return t.count > 0 || t.share > 0 }

// sample returns up to n units in random order, at a cost that follows n alone.
func sample(random *rand.Rand, units []unit, n int) []unit {
	drawn := make([]unit, min(n, len(units)))
	// This is the start of a shuffle, with a map for the places that it has changed.
	moved := map[int]int{}
	at := func(place int) int {
		if index, ok := moved[place]; ok {
			return index
		}
		return place
	}
	for i := range drawn {
		place := i + random.IntN(len(units)-i)
		drawn[i], moved[place] = units[at(place)], at(i)
	}
	return drawn
}

// draw picks from the seed alone, so that every machine picks the same.
func draw(random *rand.Rand, t *target, units []unit) ([]unit, error) {
	n := t.wanted(len(units))
	switch {
	case n == 0 || n > len(units):
		return nil, fmt.Errorf("its target matches %d, which is too few", len(units))
	case !t.counted():
		return units, nil
	}
	return sample(random, units, n), nil
}

// live reports whether a step's choice depends on the state of replicas. Each
// machine then chooses only among its own.
func (s *step) live(t *target) bool {
	if t.kind == string(lab.Replica) {
		return t.role != "" || t.counted()
	}
	return t.kind == kindShard && t.counted() && s.action.is(moves) && !s.action.is(stands)
}

// pick chooses an occurrence's targets. If they are counted and live, they are
// claimed, and the caller must release them.
func (r *run) pick(ctx context.Context, o occurrence, t *target) ([]unit, error) {
	matches := r.matches[t]()
	all := matches.all
	if !o.live(t) {
		if t.counted() && !t.overlap && o.action.is(silences) && o.period > 0 {
			if all = filter(all, func(u unit) bool { return len(u.parts) == 0 || !r.conditions.has(u.parts[0].Name, silences) }); len(all) < max(t.count, 1) {
				return nil, errNoTarget
			}
		}
		if len(all) == 0 && r.roster.machines > 1 && (t.set != "" || t.shardsOf != "") {
			return nil, nil // the set fell on other machines
		}
		return draw(o.random, t, all)
	}
	mine := func(u unit) bool { return u.machine == r.Machine }
	local, quota := matches.local, t.count
	if t.count > 0 && r.roster.machines > 1 {
		drawn, err := draw(o.random, &target{count: min(t.count, len(all))}, all)
		if quota = len(filter(drawn, mine)); err != nil || quota == 0 {
			return nil, nil //nolint:nilerr // the target fell on other machines
		}
	}
	if t.count == 0 {
		local = keepAll(local, func(u unit) bool { return t.role == "" || r.inRole(ctx, u, t.role) })
		if quota = t.wanted(len(local)); quota == 0 && r.roster.machines == 1 {
			return nil, errNoTarget
		}
		if !t.counted() {
			return local, nil
		}
	}
	return r.claimSome(ctx, o, t, sample(o.random, local, max(quota, minWanted)*triesEach), quota)
}

// keepAll is filter, with many tests at once.
func keepAll(units []unit, keep func(unit) bool) (kept []unit) {
	verdicts := make([]bool, len(units))
	each(units, func(i int, u unit) { verdicts[i] = keep(u) })
	for i, u := range units {
		if verdicts[i] {
			kept = append(kept, u)
		}
	}
	return kept
}

func (r *run) inRole(ctx context.Context, u unit, role string) bool {
	status := r.ask(ctx, u.parts[0])
	return status != nil && named(status) == (role == rolePrimary)
}

// targetPatience is how long an occurrence waits for fit targets. A stream must inject one fault
// at least, so its first looks for as long as the stream lasts. On several machines none must.
func (r *run) targetPatience(o occurrence) time.Duration {
	switch {
	case !o.stream:
		return pickPatience
	case o.first && r.roster.machines == 1:
		return max(streamPatience, time.Until(r.start.Add(o.until)))
	}
	return streamPatience
}

func (r *run) claimSome(ctx context.Context, o occurrence, t *target, units []unit, quota int) (picked []unit, err error) {
	for deadline := time.Now().Add(r.targetPatience(o)); ; {
		var unfit []string
		for rest := units; len(rest) > 0 && len(picked) < quota; {
			batch := rest[:min(len(rest), quota-len(picked))]
			rest = rest[len(batch):]
			reasons := make([]string, len(batch))
			each(batch, func(i int, u unit) { reasons[i] = r.claim(ctx, o, t, u) })
			for i, u := range batch {
				if reasons[i] == "" {
					picked = append(picked, u)
				} else if len(unfit) < unfitShown && reasons[i] != otherRole {
					unfit = append(unfit, u.name+": "+reasons[i])
				}
			}
		}
		switch {
		case len(picked) == quota:
			return picked, nil
		case r.roster.machines > 1 && !o.stream:
			// The quota is only this machine's expected part, and waiting would put it out of step.
			r.skipped.Add(int64(quota - len(picked)))
			return picked, nil
		case time.Now().After(deadline) || !sched.Rest(ctx, pickPause):
			r.claims.release(picked)
			return nil, fmt.Errorf("%w (%s)", errNoTarget, strings.Join(unfit, "; "))
		}
	}
}

// claim takes a replica or a shard, or says why it is not fit to be hit. A shard is hit
// as a whole, or through its primary or its data, only while all its members are healthy. With
// overlap, its data is hit whenever no other disk is in doubt, which is all that the protocol assumes.
func (r *run) claim(ctx context.Context, o occurrence, t *target, u unit) (unfit string) {
	whole := o.action.is(losesData) || !t.overlap && (t.role == rolePrimary || t.kind == kindShard)
	if unfit := r.claims.take(u, whole, t.overlap); unfit != "" {
		return unfit
	}
	defer func() {
		if unfit != "" {
			r.claims.release([]unit{u})
		}
	}()
	if t.kind != kindShard {
		switch status := r.ask(ctx, u.parts[0]); {
		case status == nil:
			return describe(status)
		case t.role != "" && named(status) != (t.role == rolePrimary):
			return otherRole
		case r.conditions.has(u.name, silences|afflicts) || !t.overlap && r.conditions.hostOff(u.host):
			return "another fault stands on it"
		case !t.overlap && !lab.Healthy(status):
			return describe(status)
		}
	}
	if !whole {
		return ""
	}
	switch v := r.survey(ctx, u.shard); {
	case t.overlap && !v.intact():
		return "a member of its cohort may have lost data already"
	case t.overlap && !v.hasDataBesides(u.name):
		return "all the others are being rebuilt from it"
	case !t.overlap && !v.whole():
		return "its cohort is not all healthy"
	}
	return ""
}
