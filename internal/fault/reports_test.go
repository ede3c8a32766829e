package fault_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

func TestOnlyAReplicaForReportsMayFallBehindForAQuery(t *testing.T) {
	for _, test := range []struct {
		id    string
		waits bool
		want  string
	}{{"o_bi", true, ""}, {"o_bi", false, "lagging"}, {"o", true, "lagging"}} {
		s := healthy()
		s.Answers["f"].ApplyWaits = test.waits
		observer := &api.Registration{Member: &api.Member{Id: test.id}, Observer: true}
		r := &fault.Replica{Registration: observer, Record: s.Record, Status: s.Answers["f"], Lag: time.Hour}
		if got := nameOf(fault.Table().OfReplica(r)); got != test.want {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}
