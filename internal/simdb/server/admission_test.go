package server

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/command"
)

func TestAPrimaryTakesAboutASecondOfWork(t *testing.T) {
	const perSecond = 10_000
	var a admission
	now, answers := time.Now(), slices.Repeat([]command.Reply{{Outcome: command.Done}}, perSecond/10)
	for range 300 {
		a.admit(5 * len(answers))
		now = now.Add(100 * time.Millisecond)
		a.done(answers, now)
	}
	if a.running < perSecond/2 || a.running > perSecond*5/4 {
		t.Errorf("%d requests wait", a.running)
	}
	for a.running >= len(answers) {
		a.done(answers, now)
	}
	if n := a.admit(5 * perSecond); n != 5*perSecond {
		t.Errorf("once idle, it took only %d of a burst", n)
	}
}

func TestOnlyWritesSentBehindADeclinedOneAreBlocked(t *testing.T) {
	shed := shedWrites{session: 7, seq: 10}
	for id, want := range map[command.ID]bool{
		{Session: 7, Seq: 11, Pending: 1}: true, {Session: 7, Seq: 12, Pending: 9}: true,
		{Session: 7, Seq: 10}: false, {Session: 7, Seq: 12, Pending: 1}: false, {Session: 8, Seq: 11, Pending: 1}: false, {}: false,
	} {
		if shed.blocks(id) != want {
			t.Errorf("%+v: blocked is %v", id, !want)
		}
	}
}
