package console_test

import (
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/console/text"
)

func TestTheFleetsStatusNamesAReplicaThatRefusesClients(t *testing.T) {
	if said := text.Overview(newFleet(t, 1).overview("d-agent1")); strings.Contains(said, "kept waiting") {
		t.Errorf("a healthy fleet's status is:\n%s", said)
	}
	f := newFleet(t, 1)
	f.breakReplica("s0001-a1", nil, func(s *api.Sighting) { s.Status.ClientsWait = "it is full" })
	wantText(t, text.Overview(f.overview("d-agent1")), "REFUSED or kept waiting at 1 replica (s0001-a1)")
}
