package check

import (
	"cmp"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// maxMoments bounds what is kept for the stages. A longer run has them for its beginning.
const maxMoments = 1 << 18

// Stages are the times from a fault to each step of its cure, on the machines' wall clock. Noticed and
// Locked are the agent's account, and the next two are from replicas' trails. No verdict rests on them.
type Stages struct {
	// Noticed is when an agent began the remedy, and Locked when it had its lock.
	Noticed Times `json:"noticed"`
	Locked  Times `json:"locked"`
	// Changed is when the replica or its host had made the token durable, or a new primary was promoted.
	Changed Times `json:"changed"`
	// Following is when the replica, or the first of the new primary's followers, began to stream.
	Following Times `json:"following"`
	// FirstWrite is the end of the repair or the outage, as its probe saw it.
	FirstWrite Times `json:"first_write"`
}

// InOrder lists the stages.
func (s *Stages) InOrder() []*Times {
	return []*Times{&s.Noticed, &s.Locked, &s.Changed, &s.Following, &s.FirstWrite}
}

// stage is an index into InOrder.
type stage uint8

const (
	noticed stage = iota
	locked
	changed
	following
	firstWrite
)

type moment struct {
	at    int64
	stage stage
}

// cure is a labelled repair of a replica, or outage of a shard.
type cure struct {
	subject      string
	began, ended int64
	into         *Stages
}

// stages waits for the end of a run, since trails and the agents' history are read late.
type stages struct {
	// moments are by replica and by shard, which never share a name.
	moments map[string][]moment
	count   int
	// labelled has the shards that a labelled fault has hit. Nothing is kept of the others.
	labelled map[string]bool
	cures    []cure
}

func newStages() stages { return stages{moments: map[string][]moment{}, labelled: map[string]bool{}} }

func (s *stages) note(subject string, at int64, stage stage) {
	if s.count++; s.count <= maxMoments {
		s.moments[subject] = append(s.moments[subject], moment{at, stage})
	}
}

func (s *stages) event(e history.Event, summary *Summary) {
	switch {
	case s.count > maxMoments:
	case e.Fault != nil && e.Fault.Label != "":
		for _, shard := range e.Fault.Shards {
			s.labelled[shard] = true
		}
	case e.Act != nil && e.Act.Refused == "" && s.labelled[e.Act.Shard]:
		s.act(e.Act)
	case e.Remedy != nil && !e.Remedy.Failed && s.labelled[e.Remedy.Shard]:
		s.remedy(e.Remedy)
	case e.Repair != nil && e.Repair.Label != "" && e.Repair.Healthy:
		s.cures = append(s.cures, cure{e.Repair.Replica, e.Repair.Began, e.Repair.Ended, &summary.label(e.Repair.Label).RepairStages})
	case e.Outage != nil && e.Outage.Label != "" && e.Outage.Finished && !e.Outage.Slow:
		s.cures = append(s.cures, cure{e.Outage.Shard, e.Outage.Began, e.Outage.Ended, &summary.label(e.Outage.Label).OutageStages})
	}
}

func (s *stages) act(a *history.Act) {
	switch a.Kind {
	case "mend", "reseed", "start":
		s.note(a.Replica, a.Done, changed)
	case "promote":
		s.note(a.Shard, a.Done, changed)
	case "follow":
		s.note(a.Replica, a.Done, following)
		s.note(a.Shard, a.Done, following)
	}
}

func (s *stages) remedy(r *history.Remedy) {
	at, subject := r.Began, cmp.Or(r.Replica, r.Shard)
	s.note(subject, at, noticed)
	for _, step := range r.Steps {
		if at += int64(micros(step.Micros)); step.Name == "lock" {
			s.note(subject, at, locked)
		}
	}
}

// close takes for each stage the first of its moments that comes after the stage before. One that has none is left out.
func (s *stages) close(labels map[string]*Label) {
	for _, moments := range s.moments {
		slices.SortFunc(moments, func(a, b moment) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.stage, b.stage)) })
	}
	for _, c := range s.cures {
		moments, times := s.moments[c.subject], c.into.InOrder()
		from, _ := slices.BinarySearchFunc(moments, c.began, func(m moment, at int64) int { return cmp.Compare(m.at, at) })
		for stage := range firstWrite {
			for i := from; i < len(moments) && moments[i].at <= c.ended; i++ {
				if moments[i].stage == stage {
					times[stage].add(time.Duration(moments[i].at-c.began), true)
					from = i
					break
				}
			}
		}
		times[firstWrite].add(time.Duration(c.ended-c.began), true)
	}
	for _, label := range labels {
		for _, times := range slices.Concat(label.RepairStages.InOrder(), label.OutageStages.InOrder()) {
			times.close()
		}
	}
}
