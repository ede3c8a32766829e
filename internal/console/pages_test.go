package console_test

import (
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/transport/mtls"
)

func TestRoutesThatAreTooLongForOneAnswerComeInPages(t *testing.T) {
	f := newFleet(t, 40)
	a := f.agents["a-agent1"]
	raise := func(name string, term uint64) {
		record := f.records[name].CloneVT()
		record.Term, record.Cause = term, strings.Repeat("x", 500<<10)
		f.world.Do(a.process, func() { a.session.Directory().Learn(record) })
	}
	for _, name := range f.shards {
		raise(name, 2)
	}
	var cursor *api.Cursor
	terms := map[string]uint64{}
	next := func() {
		answer := report(f, "a-agent1", &api.RouteChangesRequest{Fleet: f.config.Fleet, After: cursor}, new(api.RouteChanges))
		if cursor = answer.GetCursor(); answer.SizeVT() > mtls.MaxMessage {
			t.Fatalf("an answer has %d bytes", answer.SizeVT())
		}
		for _, route := range answer.GetRoutes() {
			terms[route.GetShard()] = route.GetRecord().GetTerm()
		}
	}
	next()
	raise("s0001", 3)
	next()
	next()
	if len(terms) != len(f.shards) || terms["s0001"] != 3 {
		t.Errorf("the terms are %v", terms)
	}
}
