package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// RepairLimit is P1's limit on a repair's running clock.
const RepairLimit = 30 * time.Second

// commitLag is how long a commit waits to be judged. The audit trails, which say when
// its fences came, are read seconds late, and another machine's clock may be ahead.
const commitLag = 30 * time.Second

// schedule judges what follows from the faults: P1, outages, and whether each
// failover was needed.
type schedule struct {
	clock
	*Summary
	open     map[faultID]*openFault
	harms    harms
	thefts   thefts
	excused  Excused
	touched  map[string]bool
	current  map[string]commit
	waiting  []commit
	comeback comeback
	now      int64
	// tries has when each term that is not judged yet began, by shard.
	tries map[string]map[uint64]int64
	// promotions has when the primary of each such term was promoted.
	promotions map[shardTerm]int64
}

type faultID struct {
	machine *source
	id      int
}

type openFault struct {
	*history.Fault
	at    int64
	spell *spell
}

type shardTerm struct {
	shard string
	term  uint64
}

type commit struct {
	at     int64
	shard  string
	record *history.Record
	// holder had the shard's lock.
	holder string
	// began is when the attempt that made it did, and promoted when its primary was, or 0.
	began, promoted int64
	// rolled says that the roll before the drill made it, so it is no failover of the drill's.
	rolled bool
}

func newSchedule(s *Summary, c clock) *schedule {
	return &schedule{clock: c, Summary: s, open: map[faultID]*openFault{}, tries: map[string]map[uint64]int64{}, promotions: map[shardTerm]int64{},
		harms:  harms{clock: c, harmed: map[string][]*spell{}, hindered: map[string][]*spell{}, slowed: map[place][]*spell{}},
		thefts: thefts{}, excused: Excused{}, touched: map[string]bool{}, current: map[string]commit{}}
}

func (s *schedule) fault(machine *source, at int64, f *history.Fault) {
	if void := machine.voids[f.ID]; void != nil {
		if f.Lasts = false; void.Probed && f.Probes > 0 {
			s.open[faultID{machine, f.ID}] = &openFault{Fault: f, at: at}
		}
		return
	}
	s.Faults++
	if f.Label != "" {
		s.label(f.Label).Faults++
	}
	for _, shard := range f.Shards {
		s.touched[shard] = true
	}
	open := &openFault{f, at, s.harms.add(at, f)}
	if f.Lasts || f.Probes > 0 {
		s.open[faultID{machine, f.ID}] = open
	}
	if !f.Lasts {
		s.draw(open, at)
	}
}

func (s *schedule) draw(f *openFault, until int64) {
	s.Timeline.Faults.add(Span{From: s.since(f.at), To: s.since(until), Text: f.Action + " " + f.Target})
}

func (s *schedule) lift(id faultID, at int64) {
	f := s.open[id]
	if f == nil || !f.Lasts {
		return
	}
	// A host that returns with an empty disk does not bring its replicas back.
	if len(f.Forgets) == 0 {
		f.spell.to = at
	}
	s.draw(f, at)
	if f.Lasts = false; f.Probes <= 0 {
		delete(s.open, id)
	}
}

func (s *schedule) probed(id faultID) {
	if f := s.open[id]; f != nil {
		if f.Probes--; f.Probes <= 0 && !f.Lasts {
			delete(s.open, id)
		}
	}
}

// abandon stops waiting for a machine's probes.
func (s *schedule) abandon(machine *source) {
	for id, f := range s.open {
		if id.machine == machine {
			f.Probes = 0
		}
	}
}

func (s *schedule) repair(machine *source, r *history.Repair) {
	s.probed(faultID{machine, r.Fault})
	p1 := s.Promises["P1"]
	p1.Checked++
	s.harms.repair(r)
	r.Stops = slices.DeleteFunc(r.Stops, func(stop history.Stop) bool { return !stop.Reason.Stops() })
	wall := time.Duration(r.Ended - r.Began)
	ran, longest, stoppedAtEnd := wall, history.Stop{}, false
	evidence := []string{fmt.Sprintf("%s: the fault was injected", s.stamp(r.Began))}
	for _, stop := range r.Stops {
		ran, stoppedAtEnd = ran-time.Duration(stop.To-stop.From), stop.To >= r.Ended
		if stop.To-stop.From >= longest.To-longest.From {
			longest = stop
		}
		evidence = append(evidence, fmt.Sprintf("%s to %s: the clock was stopped: %s", s.stamp(stop.From), s.stamp(stop.To), stop.Reason))
	}
	evidence = append(evidence, fmt.Sprintf("%s: healthy: %t; last wrong: %s", s.stamp(r.Ended), r.Healthy, r.Seen))
	switch {
	case ran > RepairLimit:
		p1.broken(history.Finding{Text: fmt.Sprintf("%s on %s was not repaired within %v", r.Name, r.Replica, RepairLimit), Evidence: evidence})
	case !r.Healthy && !stoppedAtEnd:
		p1.unclear(history.Finding{Text: fmt.Sprintf("%s on %s was watched for only %v", r.Name, r.Replica, ran), Evidence: evidence})
	}
	if machine.voids[r.Fault] != nil {
		return
	}
	label := &Label{}
	if r.Label != "" {
		label = s.label(r.Label)
	}
	// A replica that is left parked has had all the repair that P3 allows.
	repaired := r.Healthy || stoppedAtEnd && r.Stops[len(r.Stops)-1].Reason == history.Parked
	if r.Superseded && !repaired {
		return
	}
	entry(s.Wall, r.Name).add(wall, repaired)
	label.Wall.add(wall, repaired)
	if len(r.Stops) == 0 {
		entry(s.Repairs, r.Name).add(wall, repaired)
		label.Repairs.add(wall, repaired)
	} else {
		entry(s.Stopped, string(longest.Reason)).add(ran, wall, repaired)
		label.Stopped.add(ran, wall, repaired)
	}
	s.Timeline.Repairs.add(Span{s.since(r.Began), s.since(r.Ended), r.Name + " " + r.Replica, !repaired || ran > RepairLimit})
}

func (s *schedule) outage(machine *source, o *history.Outage) {
	s.probed(faultID{machine, o.Fault})
	if !o.Finished && !o.Slow {
		s.problem(history.Finding{Shard: o.Shard, Text: fmt.Sprintf("%s took no write after %s at %s", o.Shard, o.Cause, s.stamp(o.Began))})
	}
	if machine.voids[o.Fault] != nil {
		return
	}
	took := time.Duration(o.Ended - o.Began)
	if o.Slow {
		s.label(o.Label).Slowdowns.add(took, o.Finished)
		return
	}
	entry(s.Outages, o.Cause).add(took, o.Finished)
	if o.Label != "" {
		s.label(o.Label).Outages.add(took, o.Finished)
	}
	s.comeback.outage(o)
	s.Timeline.Outages.add(Span{s.since(o.Began), s.since(o.Ended), o.Cause + " " + o.Shard, !o.Finished})
}

func (s *schedule) store(at int64, state history.StoreState) {
	switch state {
	case history.StoreReturning:
		s.comeback.restart(at, s.Outages)
	case history.StoreWritable:
		s.comeback.written(at)
	}
}

func (s *schedule) commit(at int64, shard, holder string, record *history.Record, rolled bool) {
	s.waiting = append(s.waiting, commit{at: at, shard: shard, holder: holder, record: record, rolled: rolled})
}

func (s *schedule) advance(now int64) {
	s.now = now
	s.judgeCommitsBefore(now - int64(commitLag))
}

func (s *schedule) judgeCommitsBefore(limit int64) {
	for ; len(s.waiting) > 0 && s.waiting[0].at < limit; s.waiting = s.waiting[1:] {
		next := s.waiting[0]
		last, known := s.current[next.shard]
		if known && next.record.Term < last.record.Term {
			continue
		}
		next.began = cmp.Or(s.tries[next.shard][next.record.Term], next.at)
		next.promoted = s.promotions[shardTerm{next.shard, next.record.Term}]
		delete(s.promotions, shardTerm{next.shard, next.record.Term})
		tries := s.takeTries(next)
		if s.current[next.shard] = next; !known || next.rolled {
			continue
		}
		text := fmt.Sprintf("%s went from term %d under %s to term %d under %s (%s)", next.shard,
			last.record.Term, last.record.Primary, next.record.Term, next.record.Primary, next.record.Cause)
		s.excused.note(&s.harms, last, next)
		needless := !s.harms.needed(last, next, tries)
		if needless && s.thefts.drains(last.record, next.record, next.began) {
			needless = false
			s.SickMachineMoves++
		}
		// This is no excuse, since the fleet's own writes may have stalled the disk, and the stall may have been shorter than the shard's patience.
		if needless && s.thefts.escapesStall(last.record, next.record, next.began) {
			s.StalledDiskMoves++
		}
		if next.record.Primary != last.record.Primary {
			if s.Failovers++; cmp.Or(next.record.Committed, next.at) < s.start {
				s.MovesBeforeLoad++
			}
		}
		if needless {
			s.Needless.add(last.record, next.record, next.began, s.clock, s.thefts)
			// The table counts them all, so a few examples leave room for other problems.
			if s.NeedlessFailovers++; s.NeedlessFailovers <= maxFindings/4 {
				s.problem(history.Finding{Shard: next.shard, Text: "a needless failover at " + s.stamp(next.at), Evidence: []string{text}})
			}
		}
		if next.record.Waived && !last.record.Waived {
			s.Waivers++
			s.Notes = append(s.Notes[:min(len(s.Notes), maxFindings)], "an operator accepted data loss: "+text)
		}
		s.Timeline.Terms.add(Span{s.since(next.at), s.since(next.at), text, needless})
	}
}

// try takes a sign that a term change of a shard had begun by a time.
func (s *schedule) try(at int64, shard string, term uint64) {
	if last, known := s.current[shard]; known && term <= last.record.Term {
		return
	}
	if s.tries[shard] == nil {
		s.tries[shard] = map[uint64]int64{}
	}
	s.tries[shard][term] = min(cmp.Or(s.tries[shard][term], at), at)
}

func (s *schedule) promotion(a *history.Act) {
	switch last, known := s.current[a.Shard]; {
	case !known || a.RecordTerm > last.record.Term:
		s.promotions[shardTerm{a.Shard, a.RecordTerm}] = a.Done
	case a.RecordTerm == last.record.Term:
		last.promoted = cmp.Or(last.promoted, a.Done)
		s.current[a.Shard] = last
	}
}

// takeTries returns when each term up to a commit's began, and forgets those.
func (s *schedule) takeTries(c commit) (began []int64) {
	for term, at := range s.tries[c.shard] {
		if term <= c.record.Term {
			began = append(began, at)
			delete(s.tries[c.shard], term)
		}
	}
	return began
}

func (s *schedule) close() {
	s.judgeCommitsBefore(math.MaxInt64)
	if n := s.SickMachineMoves; n > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("%d of the failovers drained machines whose processors a hypervisor took", n))
	}
	if n := s.MovesBeforeLoad; n > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("%d of the failovers came before the load began", n))
	}
	if n := s.StalledDiskMoves; n > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("%d of the needless failovers left machines whose disks really stalled", n))
	}
	s.comeback.restart(0, s.Outages)
	s.Timeline.Length = s.since(s.now)
	for _, f := range slices.SortedFunc(maps.Values(s.open), func(a, b *openFault) int { return int(a.at - b.at) }) {
		if f.Lasts {
			s.draw(f, s.now)
		}
		if f.Probes > 0 {
			s.Promises["P1"].unclear(history.Finding{Text: fmt.Sprintf("%d probes of %s %s at %s never reported", f.Probes, f.Action, f.Target, s.stamp(f.at))})
		}
	}
}
