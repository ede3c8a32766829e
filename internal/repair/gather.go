package repair

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Answers holds the status of each replica that answered, by id.
type Answers map[string]*api.Status

func (a Answers) has(id string) bool { return a[id] != nil }

// Intact reports whether a replica answered with a sound disk and sound files that it may lead with, and is not known to have lost data.
func (a Answers) Intact(id string) bool {
	mayLead := a.has(id) && sound(a[id]) && intact(a[id]) && a[id].GetMisordered() == ""
	return mayLead && !a[id].GetLostData()
}

// Fenceable leaves out the replicas whose disks have stalled, which answer a question but not a fence.
func (a Answers) Fenceable() Answers {
	rest := maps.Clone(a)
	maps.DeleteFunc(rest, func(_ string, s *api.Status) bool { return s.GetDisk() == api.Disk_DISK_STALLED })
	return rest
}

func (a Answers) without(id string) Answers {
	rest := maps.Clone(a)
	delete(rest, id)
	return rest
}

// of returns those of the members that answered.
func (a Answers) of(members []*api.Member) []*api.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *api.Member) bool { return !a.has(m.GetId()) })
}

// Newest returns the newest of a record and those that the answers carry.
func (a Answers) Newest(record *api.Record) *api.Record {
	for _, answer := range a {
		record = shard.Newer(record, answer.GetRecord())
	}
	return record
}

// longest is the highest position of any of the replicas.
func (a Answers) longest() (end shard.Position) {
	for _, answer := range a {
		if end.Before(position(answer)) {
			end = position(answer)
		}
	}
	return end
}

// Promised is the highest term that any of the replicas has promised.
func (a Answers) Promised() (term uint64) {
	for _, answer := range a {
		term = max(term, answer.GetToken().GetTerm())
	}
	return term
}

// Round is one request to each of several replicas, sent at once. It goes on
// collecting answers after its caller has stopped waiting for them.
type Round struct {
	Answers Answers
	Errors  map[string]error

	sched   sched.Scheduler
	pending int
	changed sched.Signal
	// unsent counts the requests whose coroutines have yet to run.
	unsent int
	sent   sched.Signal
}

func (t *Tools) round(members []*api.Member, ask func(*api.Member) (*api.Status, error)) *Round {
	r := &Round{Answers: Answers{}, Errors: map[string]error{}, sched: t.Sched, pending: len(members), unsent: len(members)}
	for _, m := range members {
		t.Sched.Go(func() {
			r.unsent--
			r.sent.Broadcast()
			if status, err := ask(m); err != nil {
				r.Errors[m.GetId()] = err
			} else {
				r.Answers[m.GetId()] = status
			}
			r.pending--
			r.changed.Broadcast()
		})
	}
	return r
}

// Await waits until the answers are enough, every request has ended, or the
// timeout, and reports whether they are enough.
func (r *Round) Await(timeout time.Duration, enough func() bool) bool {
	sched.Until(r.sched, &r.changed, timeout, func() bool { return r.pending == 0 || enough() })
	return enough()
}

// awaitSent waits until every request is on its way.
func (r *Round) awaitSent() {
	sched.Until(r.sched, &r.sent, sched.Forever, func() bool { return r.unsent == 0 })
}

// Snapshot returns the round as it is now, which later answers don't change.
func (r *Round) Snapshot() *Round {
	return &Round{Answers: maps.Clone(r.Answers), Errors: maps.Clone(r.Errors)}
}

// Linger waits for the rest of the answers.
func (r *Round) Linger(timeout time.Duration) { r.Await(timeout, func() bool { return false }) }

// Ask asks replicas of a shard for their status.
func (t *Tools) Ask(name string, members []*api.Member, timeout time.Duration) *Round {
	return t.AskWith(&api.StatusRequest{}, name, members, timeout)
}

// AskWith is Ask, with a request that each replica gets a copy of.
func (t *Tools) AskWith(request *api.StatusRequest, name string, members []*api.Member, timeout time.Duration) *Round {
	return t.round(members, func(m *api.Member) (*api.Status, error) {
		own, start := request.CloneVT(), t.Sched.Now()
		own.Target = shard.Identity(t.Fleet, name, m)
		status, err := t.askWherever(m, own, timeout)
		held := request.GetRecheck() || request.GetVerdictWaitMs() > 0 && (status.GetPrimaryDoubted() || status.GetSilenceFresh())
		if err == nil && t.Heard != nil && !held {
			t.Heard(m, t.Sched.Now().Sub(start))
		}
		return status, err
	})
}

// Union joins lists of replicas, keeping the first of each id.
func Union(lists ...[]*api.Member) []*api.Member {
	var all []*api.Member
	for _, list := range lists {
		for _, m := range list {
			if !slices.ContainsFunc(all, func(o *api.Member) bool { return o.GetId() == m.GetId() }) {
				all = append(all, m)
			}
		}
	}
	return all
}

// Without leaves some replicas out of a list.
func Without(members []*api.Member, ids ...string) []*api.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *api.Member) bool { return slices.Contains(ids, m.GetId()) })
}

// Members returns where the registered replicas are.
func Members(registrations []*api.Registration) []*api.Member {
	members := make([]*api.Member, len(registrations))
	for i, reg := range registrations {
		members[i] = reg.GetMember()
	}
	return members
}
