package verdict

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/timing"
)

// measured is a machine of 30 replicas, 10 of them primaries.
func measured(load *api.MachineLoad, replicas *api.ReplicaTally) *api.Machine {
	replicas.Answering, replicas.Primaries = 30, 10
	return &api.Machine{Load: load, Replicas: replicas}
}

func TestVerdicts(t *testing.T) {
	type load = api.MachineLoad
	type tally = api.ReplicaTally
	const well, full, starved, sick = "well", "full", "full and starved", "sick"
	calm, busy := measured(&load{IdlePercent: 50}, &tally{SyncMicros: 1000}), measured(&load{}, &tally{})
	overloaded, robbed := measured(&load{}, &tally{SlowPrimaries: 5}), measured(&load{StolenPercent: 40}, &tally{})
	syncs := func(ms uint32, l *load, crowded uint32) *api.Machine {
		return measured(l, &tally{SlowDisks: 30, SyncMicros: 1000 * ms, SlowPrimaries: 10, Crowded: crowded})
	}
	for name, c := range map[string]struct {
		machine, others *api.Machine
		atFirst, later  string
	}{
		"busy, and coping":                   {busy, calm, well, full},
		"overloaded by itself":               {overloaded, calm, starved, starved},
		"overloaded like the rest":           {overloaded, overloaded, starved, starved},
		"slow where the rest cope":           {overloaded, busy, starved, full},
		"crowded where the rest cope":        {measured(&load{}, &tally{Crowded: 1}), busy, starved, starved},
		"held to a quota":                    {measured(&load{IdlePercent: 70, ProcessorPressurePercent: 80}, &tally{Waiting: 30}), calm, starved, starved},
		"robbed":                             {robbed, calm, starved, sick},
		"robbed little more than the rest":   {robbed, measured(&load{StolenPercent: 25}, &tally{}), starved, starved},
		"robbed of what it does not need":    {measured(&load{IdlePercent: 50, StolenPercent: 25}, &tally{}), calm, well, well},
		"robbed of much, in short waits":     {measured(&load{IdlePercent: 40, StolenPercent: 45, LateMs: 2}, &tally{}), calm, starved, starved},
		"robbed of much, in long waits":      {measured(&load{IdlePercent: 40, StolenPercent: 45, LateMs: 20}, &tally{}), calm, starved, sick},
		"stopping":                           {measured(&load{IdlePercent: 50, LateMs: 100}, &tally{SlowPrimaries: 1}), calm, starved, sick},
		"only its host is late":              {measured(&load{IdlePercent: 50, LateMs: 100}, &tally{}), calm, well, well},
		"a slow disk":                        {syncs(300, &load{IdlePercent: 50}, 0), calm, well, sick},
		"a disk little slower than the rest": {syncs(300, &load{IdlePercent: 50}, 0), syncs(100, &load{IdlePercent: 50}, 0), well, well},
		"a disk that a bulk load slows":      {syncs(300, &load{IdlePercent: 50}, 1), calm, well, well},
		"syncs that wait for processors":     {syncs(300, &load{}, 0), calm, starved, starved},
		"a slow disk on a full machine":      {syncs(300, &load{DiskPressurePercent: 90}, 0), calm, starved, sick},
		"a host that measures nothing":       {measured(nil, &tally{SlowPrimaries: 5}), calm, well, well},
	} {
		var p past
		policy, fleet := timing.Default(), normOf([]*api.Machine{c.machine, c.others, c.others})
		for at := time.Duration(0); at < time.Minute; at += policy.Machine().Look() {
			p.judge(c.machine, fleet, policy, time.Unix(0, 0).Add(at))
			got := api.Word(c.machine.GetState())
			if got == full && c.machine.GetStarved() {
				got = starved
			}
			if at < policy.Machine().SickAfter() && got != c.atFirst || at > policy.Machine().SickAfter()+policy.Machine().FullLingers() && got != c.later {
				t.Errorf("%s: after %v it is %v", name, at, got)
				break
			}
		}
	}
}

func TestLoadShowsAShortageAtOnceAndSurvivesARestart(t *testing.T) {
	first := &api.MachineUse{ClockNanos: 100, ProcessorNanos: 800, IdleNanos: 700}
	second := &api.MachineUse{ClockNanos: 200, ProcessorNanos: 1600, IdleNanos: 740, StolenNanos: 320, DiskPressureNanos: 60}
	want := &api.MachineLoad{IdlePercent: 5, StolenPercent: 40, DiskPressurePercent: 60}
	if got := loadBetween(first, second, &api.MachineLoad{IdlePercent: 90}); !got.EqualVT(want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := loadBetween(second, first, want); got != nil {
		t.Errorf("totals that fell gave %v", got)
	}
}
