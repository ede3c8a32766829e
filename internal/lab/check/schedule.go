package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// RepairLimit is P1's limit on a repair's running clock.
const RepairLimit = 30 * time.Second

const (
	// commitLag is how long a commit waits to be judged, so that a fault on a
	// machine whose clock is ahead has been read first.
	commitLag = time.Second
	// aftermath is how long a fault that has ended can still cause a failover.
	aftermath = 10 * time.Second
)

// schedule judges what follows from the faults: P1, outages, and whether each
// failover was needed.
type schedule struct {
	clock
	*Summary
	open     map[faultID]*openFault
	harm     map[string]*harm
	touched  map[string]bool
	current  map[string]commit
	waiting  []commit
	comeback comeback
	now      int64
	// rewound says that a fault has sent the global store back.
	rewound bool
}

type faultID struct {
	machine *source
	id      int
}

type openFault struct {
	*history.Fault
	at int64
}

// harm is what the faults have done to one replica.
type harm struct {
	lasting int
	ended   int64
}

type commit struct {
	at     int64
	shard  string
	record *history.Record
}

func newSchedule(s *Summary, c clock) *schedule {
	return &schedule{clock: c, Summary: s, open: map[faultID]*openFault{}, harm: map[string]*harm{},
		touched: map[string]bool{}, current: map[string]commit{}}
}

func (s *schedule) fault(machine *source, at int64, f *history.Fault) {
	if void := machine.voids[f.ID]; void != nil {
		if f.Lasts = false; void.Probed && f.Probes > 0 {
			s.open[faultID{machine, f.ID}] = &openFault{f, at}
		}
		return
	}
	s.Faults++
	s.rewound = s.rewound || f.Rewinds
	if f.Label != "" {
		s.label(f.Label).Faults++
	}
	for _, shard := range f.Shards {
		s.touched[shard] = true
	}
	for _, replica := range f.Harmed {
		h := entry(s.harm, replica)
		if h.ended = max(h.ended, at); f.Lasts {
			h.lasting++
		}
	}
	open := &openFault{f, at}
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
	for _, replica := range f.Harmed {
		h := s.harm[replica]
		h.lasting, h.ended = h.lasting-1, max(h.ended, at)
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
	ran, longest, stoppedAtEnd := time.Duration(r.Ended-r.Began), history.Stop{}, false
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
	set, name, byLabel := s.Repairs, r.Name, &label.Repairs
	if len(r.Stops) > 0 {
		set, name, byLabel = s.Stopped, string(longest.Reason), &label.Stopped
	}
	// A replica that is left parked has had all the repair that P3 allows.
	repaired := r.Healthy || stoppedAtEnd && r.Stops[len(r.Stops)-1].Reason == history.Parked
	if r.Superseded && !repaired {
		return
	}
	entry(set, name).add(ran, repaired)
	byLabel.add(ran, repaired)
	s.Timeline.Repairs.add(Span{s.since(r.Began), s.since(r.Ended), r.Name + " " + r.Replica, !repaired || ran > RepairLimit})
}

func (s *schedule) outage(machine *source, o *history.Outage) {
	s.probed(faultID{machine, o.Fault})
	if !o.Finished {
		s.Problems = keep(s.Problems, history.Finding{Shard: o.Shard, Text: fmt.Sprintf("%s took no write after %s at %s", o.Shard, o.Cause, s.stamp(o.Began))})
	}
	if machine.voids[o.Fault] != nil {
		return
	}
	took := time.Duration(o.Ended - o.Began)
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

func (s *schedule) commit(at int64, shard string, record *history.Record) {
	s.waiting = append(s.waiting, commit{at, shard, record})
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
		if s.current[next.shard] = next; !known {
			continue
		}
		text := fmt.Sprintf("%s went from term %d under %s to term %d under %s (%s)", next.shard,
			last.record.Term, last.record.Primary, next.record.Term, next.record.Primary, next.record.Cause)
		needless := !s.needed(last, next)
		if next.record.Primary != last.record.Primary {
			s.Failovers++
		}
		if needless {
			s.NeedlessFailovers++
			s.Problems = keep(s.Problems, history.Finding{Shard: next.shard, Text: "a needless failover at " + s.stamp(next.at), Evidence: []string{text}})
		}
		if next.record.Waived && !last.record.Waived {
			s.Waivers++
			s.Notes = append(s.Notes[:min(len(s.Notes), maxFindings)], "an operator accepted data loss: "+text)
		}
		s.Timeline.Terms.add(Span{s.since(next.at), s.since(next.at), text, needless})
	}
}

// needed reports whether the schedule explains a term change: the cohort or
// policy changed under the same primary, the primary was harmed during its
// term, or too few of its followers were left to form a write quorum.
func (s *schedule) needed(last, next commit) bool {
	was, is := last.record, next.record
	if was.Generation != is.Generation || was.Primary == is.Primary && !slices.Equal(was.Cohort, is.Cohort) {
		return true
	}
	// A reopening leaves each shard exposed until its next commit, which need not move the primary.
	if s.rewound && is.Cause == "exposed" && is.Epoch > was.Epoch && is.Primary == was.Primary {
		return true
	}
	harmedSince := func(replica string, since int64) bool {
		h := s.harm[replica]
		return h != nil && (h.lasting > 0 || h.ended > since)
	}
	if harmedSince(was.Primary, last.at-int64(aftermath)) {
		return true
	}
	sound := 0
	for _, follower := range was.Eligible {
		if !harmedSince(follower, next.at-int64(aftermath)) {
			sound++
		}
	}
	return sound < was.K
}

func (s *schedule) close() {
	s.judgeCommitsBefore(math.MaxInt64)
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
