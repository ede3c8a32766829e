// Package inject makes a process's disk, network and wall clock misbehave on
// the lab's orders.
//
// It is off unless the environment names a control directory, which only the
// lab does, and then a nil Injector wraps nothing. When it is on, the rules for
// a process are a file in that directory, so they outlast a restart, and the
// lab says over a socket there when the file has changed. With no rule in
// force a wrapped call costs a few atomic loads, apart from the record of unsynced
// writes that a power loss needs.
package inject

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/sched"
)

// Env is the variable that names the control directory.
const Env = "CELLMEND_LAB_CONTROL"

// Effect is what a Rule does.
type Effect string

// The effects.
const (
	// DiskSlow adds Delay to each sync.
	DiskSlow Effect = "disk-slow"
	// DiskStall blocks writes and syncs until the rule ends.
	DiskStall Effect = "disk-stall"
	// DiskFull fails writes with ENOSPC.
	DiskFull Effect = "disk-full"
	// DelayRequest and DelayAnswer add Delay to one half of a call.
	DelayRequest Effect = "delay-request"
	DelayAnswer  Effect = "delay-answer"
	// DropRequest and DropAnswer lose one half of Percent of the calls.
	DropRequest Effect = "drop-request"
	DropAnswer  Effect = "drop-answer"
	// Hold blocks a change, and its caller, until the rule is due.
	Hold Effect = "hold"
	// Late tells the caller of a change nothing, and sends it when the rule is due.
	Late Effect = "late"
	// Repeat sends a change, and sends it again when the rule is due.
	Repeat Effect = "repeat"
	// DeferStart makes a new run wait until the rule ends, and FailStart makes it fail.
	DeferStart Effect = "defer-start"
	FailStart  Effect = "fail-start"
	// ClockStep moves the wall clock by Delay.
	ClockStep Effect = "clock-step"
)

// Rule is one standing fault. It is due when it ends, or for each call that it
// caught once a Delay above zero has passed.
type Rule struct {
	ID     uint64        `json:"id"`
	Effect Effect        `json:"effect"`
	Delay  time.Duration `json:"delay,omitempty"`
	// To limits a network rule to some endpoints.
	To      Scope  `json:"to"`
	Method  string `json:"method,omitempty"`
	Percent int    `json:"percent,omitempty"`
	// Count bounds the calls that Hold, Late or Repeat catch. 0 is no bound.
	Count int `json:"count,omitempty"`
}

// Outcome is what a rule did before it ended.
type Outcome struct {
	Caught     int        `json:"caught"`
	Deliveries []Delivery `json:"deliveries,omitempty"`
}

// standing is a Rule in force.
type standing struct {
	Rule
	ended atomic.Bool

	mu      sync.Mutex
	outcome Outcome
	// undelivered counts the caught requests that are still to be sent.
	undelivered sync.WaitGroup
}

// Injector applies the rules for one replica, host or agent.
type Injector struct {
	// file has its rules, and noteFile what it has not synced.
	file, noteFile string
	rules          atomic.Pointer[[]*standing]
	// reloading orders changes to rules.
	reloading sync.Mutex
	unsynced  journal
}

// Open returns the injector of a process with one name, or nil outside a lab.
func Open(name string) (*Injector, error) {
	server, err := listen(name, nil)
	if server == nil {
		return nil, err
	}
	return server.injector, server.injector.awaitStart(context.Background())
}

func (i *Injector) current() []*standing {
	if rules := i.rules.Load(); rules != nil {
		return *rules
	}
	return nil
}

func (i *Injector) under(effect Effect) bool {
	return slices.ContainsFunc(i.current(), func(rule *standing) bool { return rule.Effect == effect })
}

// reload reads the file of rules, and returns the rules that it ended.
func (i *Injector) reload() ([]*standing, error) {
	i.reloading.Lock()
	defer i.reloading.Unlock()
	var wanted []Rule
	data, err := os.ReadFile(i.file)
	if err == nil {
		err = json.Unmarshal(data, &wanted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the lab's rules: %w", err)
	}
	ended := slices.Clone(i.current())
	next := make([]*standing, len(wanted))
	for n, rule := range wanted {
		next[n] = &standing{Rule: rule}
		if at := slices.IndexFunc(ended, func(s *standing) bool { return s.ID == rule.ID && s.Effect == rule.Effect }); at >= 0 {
			next[n] = ended[at]
			ended = slices.Delete(ended, at, at+1)
		}
	}
	i.rules.Store(&next)
	for _, rule := range ended {
		rule.mu.Lock()
		rule.ended.Store(true)
		rule.mu.Unlock()
	}
	return ended, nil
}

// poll is how often a blocked call looks at its rule. Sleeping, unlike waiting
// on a channel, lets the scheduler stop meanwhile.
const poll = 2 * time.Millisecond

// awaitDue yields until the rule ends or, if it has one, its Delay has passed.
func (r *standing) awaitDue(s sched.Scheduler) {
	nap := poll
	if r.Delay > 0 {
		nap = min(poll, r.Delay)
	}
	for start := s.Now(); !r.ended.Load() && (r.Delay <= 0 || s.Now().Sub(start) < r.Delay); {
		s.Sleep(nap)
	}
}

// Scheduler returns s with a wall clock that the lab can step.
func (i *Injector) Scheduler(s sched.Scheduler) sched.Scheduler {
	if i == nil {
		return s
	}
	return steppedClock{s, i}
}

type steppedClock struct {
	sched.Scheduler
	injector *Injector
}

func (c steppedClock) Wall() time.Time {
	now := c.Scheduler.Wall()
	for _, rule := range c.injector.current() {
		if rule.Effect == ClockStep {
			now = now.Add(rule.Delay)
		}
	}
	return now
}
