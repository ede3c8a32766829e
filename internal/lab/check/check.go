package check

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/internal/lab/history"
)

// PromiseNames lists the promises in order.
func PromiseNames() []string { return []string{"P1", "P2", "P3", "P4", "P5"} }

// clockSlack is how far the clocks of different machines are assumed to agree.
const clockSlack = 100 * time.Millisecond

// Dirs judges the histories of one run, one from each machine.
func Dirs(dirs ...string) (*Summary, error) {
	var sources sourceHeap
	for _, dir := range withRejoined(dirs) {
		reader, err := history.Open(dir)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		voids, err := readVoids(dir)
		if err != nil {
			return nil, err
		}
		sources = append(sources, &source{Reader: reader, dir: dir, voids: voids})
	}
	if err := sameRun(sources); err != nil {
		return nil, err
	}
	j := newJudge(sources[0].Begin)
	j.requireAll(sources)
	all := slices.Clone(sources)
	sources = slices.DeleteFunc(sources, func(s *source) bool { return !s.advance() })
	for heap.Init(&sources); len(sources) > 0; {
		s := sources[0]
		j.event(s, s.next)
		if s.advance() {
			heap.Fix(&sources, 0)
		} else {
			heap.Pop(&sources)
		}
	}
	j.schedule.judgeCommitsBefore(unending)
	for _, s := range all {
		j.closeSource(s)
	}
	return j.close(), nil
}

func withRejoined(dirs []string) []string {
	all := slices.Clone(dirs)
	for _, dir := range dirs {
		entries, _ := os.ReadDir(dir) // opening the history reports a bad directory
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), history.RejoinedPrefix) {
				all = append(all, filepath.Join(dir, entry.Name()))
			}
		}
	}
	return all
}

// source is one machine's history, as far as it has been read.
type source struct {
	*history.Reader
	dir   string
	voids voids
	next  history.Event
	err   error
	end   *history.End
	tally *history.Tally
}

func (s *source) advance() bool {
	s.next, s.err = s.Next()
	return s.err == nil
}

// sourceHeap merges histories by time.
type sourceHeap []*source

func (h sourceHeap) Len() int           { return len(h) }
func (h sourceHeap) Less(a, b int) bool { return h[a].next.At < h[b].next.At }
func (h sourceHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *sourceHeap) Push(s any)        { *h = append(*h, s.(*source)) }
func (h *sourceHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func sameRun(sources []*source) error {
	if len(sources) == 0 {
		return errors.New("no history was given")
	}
	first, seen := sources[0], map[int]string{}
	for _, s := range sources {
		a, b := first.Begin, s.Begin
		if a.Drill != b.Drill || a.Seed != b.Seed || a.Start != b.Start || a.Machines != b.Machines {
			return fmt.Errorf("%s and %s are from different runs; check each run by itself", first.dir, s.dir)
		}
		if b.Rejoined {
			continue
		}
		if other, ok := seen[b.Machine]; ok {
			return fmt.Errorf("%s and %s are both machine %d's history", other, s.dir, b.Machine)
		}
		seen[b.Machine] = s.dir
	}
	return nil
}

// judge takes a run's events in the order of their times.
type judge struct {
	*Summary
	begin     history.Begin
	schedule  *schedule
	tokens    *tokens
	terms     *terms
	samples   samples
	stages    stages
	timetable *timetable
	tallies   []*history.Tally
}

func newJudge(begin history.Begin) *judge {
	s := &Summary{
		Drill: begin.Drill, About: begin.About, Seed: begin.Seed, Size: begin.Size, Engine: begin.Engine,
		Packed: begin.Packed, Machines: begin.Machines, Shards: begin.Shards, Replicas: begin.Replicas,
		Promises: map[string]*Promise{}, Repairs: map[string]*Times{}, Stopped: map[string]*Stopped{}, Wall: map[string]*Times{},
		Outages: map[string]*Times{}, Refusals: map[string]int{}, Use: newUse(), Labels: map[string]*Label{},
		Remedies: map[string]*Remedy{}, Problems: []history.Finding{}, Notes: []string{}, Needless: newNeedless(),
	}
	for _, name := range PromiseNames() {
		s.Promises[name] = &Promise{}
	}
	clock := clock{start: begin.Start}
	if begin.Machines > 1 {
		clock.slack = int64(clockSlack)
	}
	j := &judge{Summary: s, begin: begin, samples: samples{}, stages: newStages(), timetable: newTimetable(clock, begin.Timetable)}
	j.schedule = newSchedule(s, clock)
	j.tokens = &tokens{clock: clock, p2: s.Promises["P2"], replicas: map[string]*replicaTokens{}}
	j.terms = &terms{clock: clock, summary: s, p3: s.Promises["P3"], p4: s.Promises["P4"], shards: map[string]*shardTerms{}}
	return j
}

func (j *judge) hole(text string, promises ...string) {
	for _, name := range promises {
		if promise := j.Promises[name]; promise != nil {
			promise.unclear(history.Finding{Text: text})
		}
	}
}

func (j *judge) requireAll(sources []*source) {
	missing := j.begin.Machines
	for _, s := range sources {
		if !s.Begin.Rejoined {
			missing--
			j.WithoutPriority += s.Begin.Ordinary
		}
	}
	if missing > 0 {
		j.hole(fmt.Sprintf("the histories of %d of %d machines are missing", missing, j.begin.Machines), PromiseNames()...)
	}
}

func (j *judge) event(from *source, e history.Event) {
	j.schedule.advance(e.At)
	j.stages.event(e, j.Summary)
	j.timetable.event(from, e)
	switch {
	case e.Fault != nil:
		j.terms.stepped = j.terms.stepped || e.Fault.Action == "clock-step"
		j.schedule.fault(from, e.At, e.Fault)
		j.tokens.forget(e.Fault.Forgets, e.At)
	case e.Lift != nil:
		j.schedule.lift(faultID{from, e.Lift.Fault}, e.At)
	case e.Repair != nil:
		j.schedule.repair(from, e.Repair)
	case e.Outage != nil:
		j.schedule.outage(from, e.Outage)
	case e.Latency != nil:
		j.label(e.Latency.Label).Writes.merge(e.Latency.Writes)
	case e.Act != nil:
		if e.Act.Refused != "" {
			j.Refusals[e.Act.Refused]++
		}
		if e.Act.Kind == "fence" {
			j.schedule.comeback.written(e.Act.Asked)
			j.schedule.try(e.Act.Asked, e.Act.Shard, e.Act.Term)
		}
		if e.Act.Kind == "promote" && e.Act.Refused == "" {
			j.schedule.promotion(e.Act)
		}
		j.tokens.act(e.Act)
		j.terms.act(e.Act)
	case e.Revision != nil:
		if e.Revision.Reserved != 0 {
			j.schedule.try(e.At, e.Revision.Shard, e.Revision.Reserved)
		}
		if holder := j.terms.shard(e.Revision.Shard).holder; j.terms.revision(e.At, e.Revision) {
			j.schedule.commit(e.At, e.Revision.Shard, holder, e.Revision.Record, e.Revision.Rolled)
		}
	case e.Store != nil:
		j.terms.store(e.At, e.Store.State)
		j.schedule.store(e.At, e.Store.State)
	case e.Remedy != nil:
		entry(j.Remedies, e.Remedy.Fault).add(e.Remedy)
	case e.Meter != nil && e.Meter.Label == "":
		j.add(e.Meter)
	case e.Meter != nil:
		label := j.label(e.Meter.Label)
		label.add(e.Meter)
		label.from, label.until = j.schedule.since(e.Meter.From), j.schedule.since(e.Meter.Until)
	case e.Steal != nil:
		j.schedule.thefts.add(e.At, e.Steal)
	case e.Shown != nil:
		j.schedule.excused.show(e)
	case e.Sample != nil:
		j.samples.add(e.Sample)
	case e.Problem != nil && len(e.Problem.Hole) > 0:
		j.hole(e.Problem.Text, e.Problem.Hole...)
	case e.Problem != nil:
		j.problem(history.Finding{Text: e.Problem.Text})
	case e.Tally != nil:
		from.tally = e.Tally
	case e.End != nil:
		from.end = e.End
		j.FaultsSkipped += e.End.Skipped
		j.FaultsLate += e.End.Late
	}
}

func (s *Summary) label(name string) *Label {
	if s.Labels[name] == nil {
		s.Labels[name] = &Label{Use: newUse()}
	}
	return s.Labels[name]
}

// closeSource judges a machine's operations if they are at hand, and otherwise
// takes the machine's own tally of them.
func (j *judge) closeSource(s *source) {
	if slices.Contains(j.begin.Doomed, s.Begin.Machine) && !s.Begin.Rejoined {
		j.schedule.abandon(s)
		j.Notes = append(j.Notes, fmt.Sprintf("machine %d was taken down from outside; its replicas were judged until then", s.Begin.Machine))
		return
	}
	if !errors.Is(s.err, io.EOF) {
		j.hole(fmt.Sprintf("%s is cut short or damaged: %v", s.dir, s.err), PromiseNames()...)
	} else if s.end == nil {
		j.hole(s.dir+" stops before the end of the drill", PromiseNames()...)
	}
	tally, err := j.schedule.excused.Ops(filepath.Join(s.dir, history.OpsFile), s.Begin.Start)
	if errors.Is(err, fs.ErrNotExist) && s.tally != nil {
		tally, err = s.tally, nil
	}
	if err != nil {
		j.hole(fmt.Sprintf("the operations can't be read: %v", err), "P5")
		return
	}
	if s.end != nil && s.end.Ops != tally.Ops {
		j.hole(fmt.Sprintf("%s has %d of the %d operations that were recorded", s.dir, tally.Ops, s.end.Ops), "P5")
	}
	j.tallies = append(j.tallies, tally)
}

func (j *judge) closeWrites() {
	var first, last int64
	var untouched history.Writes
	w, p5 := &j.Writes, j.Promises["P5"]
	for _, tally := range j.tallies {
		for shard, writes := range tally.Shards {
			if w.Add(writes); !j.schedule.touched[shard] {
				untouched.Add(writes)
			}
		}
		w.Lost, w.Reads, w.Linearized = w.Lost+tally.Lost, w.Reads+tally.Reads, w.Linearized+tally.Linearized
		w.Latency.merge(tally.Latency)
		j.Timeline.Rate.Merge(tally.Rate)
		if tally.First != 0 && (first == 0 || tally.First < first) {
			first = tally.First
		}
		last = max(last, tally.Last)
		p5.Checked += tally.Judged
		for _, f := range tally.Broken {
			p5.broken(f)
		}
		for _, f := range tally.Unclear {
			p5.unclear(f)
		}
	}
	w.Failed = w.Refused + w.Unknown
	w.Latency.close()
	if last > first {
		w.PerSecond = float64(w.Acknowledged) / time.Duration(last-first).Seconds()
	}
	if sent := untouched.Acknowledged + untouched.Refused + untouched.Unknown; sent > 0 {
		w.UntouchedPercent = new(100 * float64(untouched.Acknowledged) / float64(sent))
	}
}

// noteLimits says where the drill or its report fell short.
func (j *judge) noteLimits() {
	note := func(count int, format string) {
		if count > 0 {
			j.Notes = append(j.Notes, fmt.Sprintf(format, count))
		}
	}
	note(j.WithoutPriority, "%d agents, hosts and stores had no priority over replicas, so a full machine starves them: run the drill as root, or with a nice limit of 40")
	note(j.FaultsLate, "%d wrong settings were made late, since their replicas did not let the lab in at its first try")
	note(j.ProblemsInAll-len(j.Problems), "%d more problems are not listed")
}

func (j *judge) close() *Summary {
	j.schedule.close()
	j.terms.close()
	j.closeWrites()
	j.noteLimits()
	j.stages.close(j.Labels)
	for _, set := range []map[string]*Times{j.Wall, j.Repairs, j.Outages} {
		for _, times := range set {
			times.close()
		}
	}
	for _, stopped := range j.Stopped {
		stopped.close()
	}
	j.closeUse()
	j.Footprint, j.Timetable = j.samples.footprints(), j.timetable.phases()
	for _, label := range j.Labels {
		label.Wall.close()
		label.Slowdowns.close()
		label.Writes.close()
		label.Repairs.close()
		label.Stopped.close()
		label.Outages.close()
		label.closeUse()
		label.Acknowledged = j.Timeline.Rate.AcknowledgedRate(label.from, label.until)
	}
	for _, remedy := range j.Remedies {
		remedy.close()
	}
	if global := j.Stores["global"]; global != nil && j.Timeline.Terms.Total > 0 {
		j.LockAttemptsEach = float64(global.LockAttempts) / float64(j.Timeline.Terms.Total)
	}
	j.Goals, j.Expectations = j.judge(j.begin.Goals), j.judge(j.begin.Expect)

	failed := len(j.Problems) > 0 || slices.ContainsFunc(j.Expectations, func(e Judged) bool { return !e.Met })
	inconclusive := false
	for _, promise := range j.Promises {
		promise.Held = promise.Violations == 0 && !promise.Inconclusive
		failed, inconclusive = failed || promise.Violations > 0, inconclusive || promise.Inconclusive
	}
	switch {
	case failed:
		j.Verdict = "failed"
	case inconclusive:
		j.Verdict = "inconclusive"
	default:
		j.Verdict, j.Passed = "passed", true
	}
	return j.Summary
}

// clock writes a run's times.
type clock struct {
	start int64
	// slack is allowed between times that may be from different machines.
	slack int64
}

func (c clock) since(at int64) time.Duration { return time.Duration(at - c.start) }

func (c clock) stamp(at int64) string { return fmt.Sprintf("%.4fs", c.since(at).Seconds()) }

func (c clock) describe(a *history.Act) string {
	text := fmt.Sprintf("%s to %s: %s on %s, boot %x, token (%d, %d) of %s",
		c.stamp(a.Asked), c.stamp(a.Done), a.Kind, a.Replica, a.Boot, a.Term, a.Seq, a.Holder)
	if a.RecordTerm != 0 {
		text += fmt.Sprintf(", record %d with primary %s", a.RecordTerm, a.Primary)
	}
	return text
}

func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
