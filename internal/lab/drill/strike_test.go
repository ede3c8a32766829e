package drill

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/labtest"
	"cellmend/internal/postgres"
	"cellmend/internal/sched"
)

// failOver kills a shard's primary, and waits until the shard is whole in a new term.
func failOver(r *run, shard string) error {
	old := r.survey(r.life, shard).record
	r.history.Add(history.Event{Fault: &history.Fault{Action: string(lab.Kill), Harmed: []string{old.GetPrimary()}}})
	if _, err := r.lab.Inject(r.life, lab.Fault{Action: lab.Kill, Targets: []string{old.GetPrimary()}}); err != nil {
		return err
	}
	for sched.Rest(r.timeline, pickPause) {
		if v := r.survey(r.life, shard); v.record.GetTerm() > old.GetTerm() && v.whole() {
			return nil
		}
	}
	return errors.New("the timeline ended before the failover")
}

func TestOnlyOtherTroubleExplainsAFailedFault(t *testing.T) {
	status := func(boot, promised, recorded uint64) *api.Status {
		return &api.Status{BootId: boot, Token: &api.Token{Term: promised}, Record: &api.Record{Term: recorded}}
	}
	for _, test := range []struct {
		name        string
		before, now *api.Status
		want        bool
	}{
		{"nothing changed", status(1, 8, 8), status(1, 8, 8), false},
		{"it went down between its pick and its fault", nil, nil, true},
		{"it restarted", status(1, 8, 8), status(2, 8, 8), true},
		{"it was fenced", status(1, 8, 8), status(1, 9, 8), true},
		{"it had just been fenced, and the term was committed", status(1, 9, 8), status(1, 9, 9), true},
	} {
		if got := overtaken(test.before, test.now, errors.New("refused")); got != test.want {
			t.Errorf("%s: got %t", test.name, got)
		}
	}
}

func TestASetThatATermChangeDefeats(t *testing.T) {
	const text = tinyFleet + `
length: 5s
timeline: [{at: 200ms, until: 700ms, per-second: 2, do: set, target: {role: follower, shard: s0001}, label: stream}]`
	programs := labtest.Programs(t)
	for _, test := range []struct {
		name    string
		lands   bool
		failure error
		judged  int64
	}{
		{"has its repair judged if it may have landed", true, errors.New("the session was dropped"), 2},
		{"has no repair to judge if it got no session", false, postgres.ErrNoSession, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			o := options(t, programs)
			r := parsed(t, text, Overrides{}).newRun(o)
			var defeated atomic.Bool
			r.injector = func(l *lab.Lab, ctx context.Context, f lab.Fault) (injection lab.Injection, err error) {
				if defeated.Swap(true) {
					return l.Inject(ctx, f)
				}
				if test.lands {
					_, err = l.Inject(ctx, f)
				}
				if err := errors.Join(err, failOver(r, "s0001")); err != nil {
					t.Error(err)
				}
				return lab.Injection{}, test.failure
			}
			if err := r.perform(t.Context()); err != nil {
				t.Fatal(err)
			}
			s := judge(t, o.Out)
			if got := s.Promises["P1"].Checked; got != test.judged {
				t.Errorf("%d repairs were judged, want %d", got, test.judged)
			}
			if stream := s.Labels["stream"]; !s.Passed || s.FaultsSkipped != 1 || stream == nil || stream.Faults != 1 || stream.Repairs.Count+stream.Stopped.Count != 1 {
				t.Errorf("the stream should have skipped one fault, and made and timed one: %+v in %+v", stream, s)
			}
		})
	}
}

func TestOnlyAFaultThatShutsAPrimaryExplainsAFailedLogin(t *testing.T) {
	record := &api.Record{Primary: "a", Policy: &api.Policy{K: 1}, Cohort: []*api.Member{{Id: "a", Cell: "a"}, {Id: "b", Cell: "b"}, {Id: "c", Cell: "c"}}}
	for _, test := range []struct {
		do, target string
		want       bool
	}{{"partition", "a", true}, {"block-port", "a", true}, {"partition", "b", false}, {"delay", "a", false}} {
		other, err := actionNamed(test.do)
		if err != nil {
			t.Fatal(err)
		}
		k := &strike{
			run: &run{conditions: &conditions{on: map[string][]*standing{}}}, occurrence: occurrence{step: &step{action: &action{name: doSet}}},
			parts: []lab.Process{{Name: "a"}}, before: map[string]*api.Status{"a": {Identity: &api.Identity{Replica: "a"}, Record: record}},
		}
		k.conditions.add(&standing{action: other, targets: map[string]bool{test.target: true}})
		if got := k.shutByOthers(nil); got != test.want {
			t.Errorf("with %s on %s: got %t", test.do, test.target, got)
		}
		if test.target == "b" && !k.shutByOthers(func(id string) bool { return id == "c" }) {
			t.Error("with one follower cut off and the other ill, it is not shut")
		}
	}
}

// The checker takes a renewed term for a needless one unless its history has a reopening.
func TestACommandThatReopensTheGlobalStoreIsRecordedAsThat(t *testing.T) {
	for command, want := range map[string]bool{"store reopen": true, "store reopen --yes": true, "store backup": false, "hold reopen": false} {
		k := strike{occurrence: occurrence{step: &step{action: &action{name: doCommand}, args: strings.Fields(command)}}}
		if got := k.reopens(); got != want {
			t.Errorf("%q: got %t", command, got)
		}
	}
}

func TestAProbeFindsTheReplacementThatALaterFaultLedTo(t *testing.T) {
	const text = tinyFleet + `
length: 1s
timeline: [{at: 200ms, do: set, target: {role: follower, shard: s0001}}]`
	r := parsed(t, text, Overrides{}).newRun(options(t, labtest.Programs(t)))
	var found bool
	r.injector = func(l *lab.Lab, ctx context.Context, f lab.Fault) (lab.Injection, error) {
		// The subject has gone, and no member speaks of the replica that runs in its place.
		placed := r.roster.byShard["s0001"][0]
		p := &repairProbe{run: r, replica: placed, subject: lab.Process{Name: "gone"}, direct: r.database.Dial(memberOf(placed), "")}
		p.hitAgain.Store(true)
		for deadline := time.Now().Add(pickPatience); !found && time.Now().Before(deadline); sched.Rest(ctx, pickPause) {
			found = p.followReplacement(ctx, view{replicas: map[string]lab.Process{}, statuses: map[string]*api.Status{}})
		}
		p.direct.Close()
		return l.Inject(ctx, f)
	}
	if err := r.perform(t.Context()); err != nil || !found {
		t.Errorf("found is %t, and the drill ended with %v", found, err)
	}
}

func TestAReplicaThatShutsTheLabOutFailsTheDrillAndIsStillSet(t *testing.T) {
	const text = tinyFleet + `
length: 1s
timeline: [{at: 200ms, do: set, target: {role: follower, count: 1}}]`
	o := options(t, labtest.Programs(t))
	r := parsed(t, text, Overrides{}).newRun(o)
	var tried []string
	r.injector = func(l *lab.Lab, ctx context.Context, f lab.Fault) (lab.Injection, error) {
		if tried = append(tried, f.Targets...); len(tried) == 1 {
			return lab.Injection{}, postgres.ErrNoSession
		}
		return l.Inject(ctx, f)
	}
	if err := r.perform(t.Context()); err != nil {
		t.Fatal(err)
	}
	if s := judge(t, o.Out); s.Passed || s.ProblemsInAll != 1 || s.FaultsLate != 1 || s.Promises["P1"].Checked != 1 || len(tried) != 2 || tried[0] != tried[1] {
		t.Errorf("it tried %v: %+v", tried, s)
	}
}
