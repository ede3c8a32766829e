package upkeep

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store/storetest"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

// restoringAgent stands for an agent, and a shard of two members.
type restoringAgent struct {
	// status is each member's, and awaited names those that a failover waits for.
	status  *api.Status
	awaited []string
	// ends has the archive's last transaction at each preparation.
	ends []int64
	// steps names each step that was begun, and ids has their requests' ids.
	steps     []string
	ids       []uint64
	prepared  *api.Prepared
	installed *api.Prepared
	// faults are the shard's, history has its repairs, and waivers are those that the last preparation was told of.
	faults  []*api.OpenFault
	history []*api.Repair
	waivers []*api.PastWaiver
}

func (a *restoringAgent) report(transport.Peer, *api.ShardRequest) (*api.ShardReport, error) {
	record := &api.Record{Term: 1, Primary: "a1", Policy: &api.Policy{K: 1}, Cohort: []*api.Member{{Id: "a1", Cell: "a"}, {Id: "b1", Cell: "b"}}}
	seen := &api.Inspection{Record: record, Awaited: a.awaited}
	for _, m := range record.GetCohort() {
		seen.Replicas = append(seen.Replicas, &api.Sighting{Member: m, Status: a.status})
	}
	return &api.ShardReport{Inspection: seen, Faults: a.faults}, nil
}

func (a *restoringAgent) step(_ transport.Peer, relay *api.RelayRestoreStepRequest) (*api.Preparation, error) {
	if request := relay.GetRequest(); !slices.Contains(a.ids, request.GetId()) {
		a.ids, a.steps = append(a.ids, request.GetId()), append(a.steps, strings.TrimPrefix(request.GetStep().String(), "RESTORE_STEP_"))
		if request.GetStep() == api.RestoreStep_RESTORE_STEP_PREPARE {
			a.prepared = &api.Prepared{Point: request.GetPoint(), Index: uint64(a.ends[0]), LastCommitUnixMicros: a.ends[0]}
			a.prepared.LastRestore = a.status.GetBackups().GetRestored().GetTerm()
			a.waivers = request.GetWaivers()
			a.ends = a.ends[min(1, len(a.ends)-1):]
		}
	}
	return &api.Preparation{Prepared: a.prepared}, nil
}

func restoredIn(term uint64, point *api.RestorePoint, serving bool) *api.Status {
	return &api.Status{Serving: serving, Position: &api.Position{Term: term, Index: 1}, Backups: &api.Backups{Restored: &api.Restored{Term: term, Point: point}}}
}

func (a *restoringAgent) restore(_ transport.Peer, order *api.RestoreRequest) (*api.Repair, error) {
	a.installed, a.status = order.GetData(), restoredIn(9, order.GetPoint(), true)
	return new(api.Repair), nil
}

// run makes a whole restore through the agent, which has stopped by the time that it returns.
func (a *restoringAgent) run(t *testing.T, point *api.RestorePoint) error {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	fleet, err := storetest.New(t.TempDir(), 1, "a")
	must(err)
	t.Cleanup(func() { _ = fleet.Close() })
	turns, mux, self := sched.NewReal(), new(transport.Mux), fleet.Config.Agents()[0]
	defer turns.Stop()
	transport.Handle(mux, func(transport.Peer, *api.HelloRequest) (*api.Hello, error) {
		return &api.Hello{Ready: true, GlobalStoreUp: true, CellStoreUp: true, Level: version.Level}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, a.report, transport.RoleOperator)
	transport.Handle(mux, a.step, transport.RoleOperator)
	transport.Handle(mux, a.restore, transport.RoleOperator)
	transport.Handle(mux, func(transport.Peer, *api.HistoryRequest) (*api.History, error) {
		return &api.History{Repairs: a.history}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, func(transport.Peer, *api.FailoverRequest) (*api.Repair, error) {
		a.status = a.status.CloneVT()
		a.status.Serving = true
		return new(api.Repair), nil
	}, transport.RoleOperator)
	creds, err := pki.Load(fleet.Config.Certs, fleet.Config.Fleet, self.GetName())
	must(err)
	server, err := mtls.Listen(self.GetAddr(), creds)
	must(err)
	defer server.Close()
	server.Add(self.GetName(), turns, mux)
	client, err := operator.Dial(fleet.Config)
	must(err)
	defer client.Close()

	job := &Restoring{Job: &Job{Client: client, Patience: time.Minute, Progress: func(string) {}}, Point: point}
	shards, err := job.Prepare(t.Context(), []string{"s1"})
	if err == nil {
		err = job.Commit(t.Context(), shards)
	}
	return errors.Join(err, turns.Enter(func() {}))
}

func TestAfterConsentARestoreIsPreparedAgainAndThenArchives(t *testing.T) {
	grown := &restoringAgent{status: new(api.Status), ends: []int64{5, 7}}
	if err := grown.run(t, new(api.RestorePoint)); err != nil || grown.installed.GetIndex() != 7 {
		t.Errorf("after the archive grew, %v was installed, with %v", grown.installed, err)
	}
	shrunk := &restoringAgent{status: new(api.Status), ends: []int64{5, 3}}
	if err := shrunk.run(t, new(api.RestorePoint)); err == nil || shrunk.installed != nil {
		t.Errorf("after the archive shrank, %v was installed, with %v", shrunk.installed, err)
	}
	serving := &restoringAgent{status: &api.Status{Serving: true}, ends: []int64{5}}
	if err := serving.run(t, &api.RestorePoint{UnixMicros: 5}); err != nil || serving.steps[len(serving.steps)-1] != "ARCHIVE" {
		t.Errorf("a restore to a time took the steps %v, with %v", serving.steps, err)
	}
}

func TestARestoreThatNoAgentCanFinishIsMadeAgain(t *testing.T) {
	latest := new(api.RestorePoint)
	a := &restoringAgent{status: restoredIn(2, latest, false), awaited: []string{"a1", "b1"}, ends: []int64{5}}
	if err := a.run(t, latest); err != nil || a.installed == nil {
		t.Errorf("%v was installed, with %v", a.installed, err)
	}
}

func TestTheSameCommandFinishesTheRestoreOfAHeldShard(t *testing.T) {
	point := &api.RestorePoint{UnixMicros: 5}
	held := &api.OpenFault{Fault: &api.Fault{Scope: api.Scope_SCOPE_SHARD, Wait: api.Wait_WAIT_HELD}}
	a := &restoringAgent{status: restoredIn(2, point, false), faults: []*api.OpenFault{held}}
	if err := a.run(t, point); err != nil || !a.status.GetServing() || a.installed != nil {
		t.Errorf("it ended with %v, and the status %v", err, a.status)
	}
}

func TestAPreparationIsToldOfWaiversThatTheRecordHasForgotten(t *testing.T) {
	waiver := &api.Repair{Fault: shard.WaivedCause, Token: &api.Token{Term: 3}}
	a := &restoringAgent{status: &api.Status{Serving: true}, ends: []int64{5}, history: []*api.Repair{waiver}}
	if err := a.run(t, &api.RestorePoint{UnixMicros: 5}); err != nil || len(a.waivers) != 1 || a.waivers[0].GetTerm() != 3 {
		t.Errorf("it was told of %v, and ended with %v", a.waivers, err)
	}
}
