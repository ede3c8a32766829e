package main

import (
	"testing"
	"time"
)

func ack(delta, value int64, via string) event {
	return event{Kind: acknowledged, Delta: delta, Value: value, Via: via, Direct: true}
}

func final(value int64) event { return event{Kind: finalRead, Value: value} }

// inTurn gives event i the second from 2i+1.
func inTurn(events []event) []event {
	for i := range events {
		events[i].Start, events[i].End = time.Unix(int64(2*i+1), 0), time.Unix(int64(2*i+2), 0)
	}
	return events
}

func wantBroken(t *testing.T, v *verdict, broken claim) {
	t.Helper()
	if broken == "" && len(v.failures) > 0 || broken != "" && len(v.failures[broken]) == 0 {
		t.Errorf("want %q broken, got %v", broken, v.failures)
	}
}

func TestAWaiverExcusesOnlyATailThatNoSurvivorHad(t *testing.T) {
	for broken, left := range map[claim]int64{"": 1, notLost: 0, waiverLosesTail: 17} {
		events := inTurn([]event{ack(1, 1, "a"), ack(4, 5, "a"), ack(16, 21, "a"), {Kind: read, Value: 21}, final(left)})
		v := newVerdict()
		judgeHistory(v, judgeWaivers(v, events, []waiver{{from: events[1].Start, to: events[4].Start}}), nil, 0)
		wantBroken(t, v, broken)
	}
}

func TestJudgeFindsEachWrongHistory(t *testing.T) {
	for broken, events := range map[claim][]event{
		"":             {ack(1, 1, "a"), {Kind: unknown, Delta: 4}, {Kind: refused, Delta: 16}, {Kind: read, Value: 5}, final(5)},
		notLost:        {ack(1, 1, "a"), final(1), final(0)},
		notRefused:     {{Kind: refused, Delta: 4}, final(4)},
		notTwice:       {{Kind: unknown, Delta: 4}, final(8)},
		notStale:       {ack(1, 1, "a"), {Kind: read}, final(1)},
		notUndone:      {{Kind: unknown, Delta: 1}, {Kind: read, Value: 1}, final(0)},
		localCommitted: {{Kind: unknown, Delta: 1}, {Kind: localRead, Value: 1}, final(0)},
		oneOrder:       {ack(1, 1, "a"), ack(4, 4, "a"), final(5)},
		copiesAgree:    {{Kind: unknown, Delta: 1}, final(1), final(0)},
		inOrder:        {{Kind: unknown, Delta: 1}, {Kind: acknowledged, Delta: 4, Value: 4, Earlier: 1}, final(5)},
		readsInOrder:   {{Kind: unknown, Delta: 1}, {Kind: read, Value: 1, Later: 1}, final(1)},
		onePrimary:     {ack(1, 1, "a"), ack(4, 5, "b"), final(5)},
	} {
		v := newVerdict()
		judgeHistory(v, inTurn(events), []outage{{time.Unix(0, 0), time.Unix(100, 0)}}, 0)
		wantBroken(t, v, broken)
	}
}

func TestAValueMayBeHeardOnceInEachShard(t *testing.T) {
	for broken, shard := range map[claim]string{"": "s0002", heardOnce: "s0001"} {
		v := newVerdict()
		judgeDraws(v, []draw{{Shard: "s0001", Heard: []int64{1, 2}, Error: "EOF"}, {Shard: shard, Heard: []int64{2}}})
		wantBroken(t, v, broken)
	}
}

func TestNoFaultExcusesAWrongRow(t *testing.T) {
	p := payload{id: 1, rows: 2}
	for name, rows := range map[string][]string{
		"skipped":   {p.row(2)},
		"repeated":  {p.row(1), p.row(1)},
		"cut":       {p.row(1)[:20]},
		"extra":     {p.row(1), p.row(2), p.row(3)},
		"another's": {payload{id: 2}.row(1)},
	} {
		r := &receiver{payload: p, pause: func() {}}
		var err error
		for _, row := range rows {
			_, err = r.Write([]byte(row))
		}
		if err == nil || cutShort(err) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
