package console_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/metrics"
	"cellmend/internal/console/text"
	"cellmend/internal/console/web"
	"cellmend/internal/fault"
	"cellmend/internal/store"
)

const token = "the-viewers-token"

// site is one agent's HTTP port. Its lock is the simulated world's.
type site struct {
	*httptest.Server
	sync.Mutex
}

func (f *fleet) serve(agent string) *site { return f.serveWith(agent, httptest.NewServer) }

func (f *fleet) serveWith(agent string, newServer func(http.Handler) *httptest.Server) *site {
	s, a := new(site), f.agents[agent]
	enter := func(run func()) error {
		s.Lock()
		defer s.Unlock()
		f.world.Do(a.process, run)
		return nil
	}
	m := metrics.New()
	m.Watch(func() (reading *console.Reading) {
		f.check(enter(func() { reading = a.console.Read() }))
		return reading
	})
	s.Server = newServer(web.NewServer(web.Options{Console: a.console, Enter: enter, Metrics: m, ShardMetrics: m.Shards, Token: token}).Handler)
	f.t.Cleanup(s.Close)
	return s
}

func (s *site) get(t *testing.T, path string) (int, string) {
	t.Helper()
	answer, err := s.Client().Get(s.URL + path)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return answer.StatusCode, string(body)
}

func TestOnlyHealthChecksNeedNoToken(t *testing.T) {
	s := newFleet(t, 1).serve("a-agent1")
	for _, path := range []string{"/", "/metrics", "/api/overview", "/api/shards/s0001", "/api/history", "/api/placement", "/api/history/s0001", "/api/if-lost/a", "/debug/pprof/heap"} {
		for query, want := range map[string]int{"": 401, "?token=": 401, "?token=the-viewers": 401, "?token=" + token: 200} {
			if code, body := s.get(t, path+query); code != want || strings.Contains(body, token) {
				t.Errorf("%s%s: got %d, want %d and no token", path, query, code, want)
			}
		}
	}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/primary/s0001/nobody": http.StatusNotFound} {
		if code, _ := s.get(t, path); code != want {
			t.Errorf("%s: got %d, want %d", path, code, want)
		}
	}
}

func TestMetricsShowAnOutageAndNameNoShard(t *testing.T) {
	f := newFleet(t, 12)
	f.stores[console.GlobalStore].SetCondition(store.Down)
	f.killPrimary("s0001")
	f.breakReplica("s0002-b1", &api.Fault{Name: "ack-off", Stuck: true, Wait: api.Wait_WAIT_BACKOFF}, acksOff)
	f.isolate("d", true)
	f.world.Run(25 * time.Second)
	f.breakReplica("s0006-b1", &api.Fault{Name: "ack-off", Wait: api.Wait_WAIT_BACKOFF}, acksOff)
	_, body := f.serve("b-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, `cellmend_store_up{store="global"} 0`, `cellmend_store_up{store="b"} 1`, "cellmend_longest_outage_seconds 25", "cellmend_stuck_faults 1",
		`cellmend_oldest_fault_seconds{scope="replica",wait="backoff"} 25`, `cellmend_open_faults{fault="ack-off",scope="replica",wait="backoff"} 2`,
		`cellmend_cell_agents_answering{peer_cell="d"} 0`, `cellmend_cell_agents_answering{peer_cell="a"} 2`, "go_goroutines")
	if strings.Contains(body, "s000") {
		t.Errorf("a label names a shard or a replica:\n%s", body)
	}
}

func TestShardMetricsNameEachShardAndCause(t *testing.T) {
	f := newFleet(t, 12)
	f.stores[console.GlobalStore].SetCondition(store.Down)
	f.killPrimary("s0001")
	f.breakReplica("s0005-b1", &api.Fault{Name: "database-alert", Evidence: "its archive is late", Wait: api.Wait_WAIT_OPERATOR},
		func(s *api.Sighting) {
			s.LagMs, s.Status.DatabaseVersion, s.Status.Complaint = 2500, "15.18", "a secret"
		})
	f.breakReplica("s0009-b1", nil, func(s *api.Sighting) { s.Second = true })
	f.world.Run(25 * time.Second)
	site := f.serve("b-agent1")
	_, body := site.get(t, "/metrics/shards?token="+token)
	wantText(t, body, `fault="primary-dead",shard="s0001"} 25`, `cellmend_shard_outage_seconds{cause="its primary`,
		`cellmend_shard_fault_seconds{cause="its archive is late",fault="database-alert",replica="s0005-b1"`,
		`cellmend_replica_working{host="b-host1",replica="s0005-b1",role="follower",shard="s0005",version="15.18"} 1`,
		`cellmend_replica_lag_seconds{replica="s0005-b1",shard="s0005"} 2.5`)
	_, report := site.get(t, "/api/shards/s0005?token="+token)
	if strings.Contains(body, "s0009-b1") || strings.Contains(body+report, "a secret") {
		t.Errorf("a viewer is shown a secret, or a replica that another agent reports:\n%s\n%s", body, report)
	}
}

func TestAMisconfiguredPrimaryIsAnOutageOnlyIfItTakesNoWrites(t *testing.T) {
	f := newFleet(t, 5)
	misconfigure := func(id string, change func(*api.Sighting)) {
		f.breakReplica(id, &api.Fault{Name: "primary-misconfigured", Scope: api.Scope_SCOPE_SHARD}, change)
		f.world.Run(20 * time.Second)
	}
	misconfigure("s0001-a1", acksOff)
	misconfigure("s0005-a1", func(s *api.Sighting) { s.Status.Settings.ReadOnly = true })
	_, body := f.serve("a-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, "cellmend_longest_outage_seconds 20")
}

func TestAPrimaryThatAnswersAndServesNobodyIsAnOutage(t *testing.T) {
	for name, change := range map[string]func(*api.Sighting){
		"primary-disk-full":   func(s *api.Sighting) { s.Status.Disk = api.Disk_DISK_FULL },
		"primary-stalled":     func(s *api.Sighting) { s.Status.Flow = api.Flow_FLOW_STALLED },
		"primary-port-closed": func(*api.Sighting) {},
	} {
		if !slices.ContainsFunc(fault.Table(), func(e fault.Entry) bool { return e.Name == name }) {
			t.Errorf("there is no fault %s", name)
		}
		f := newFleet(t, 1)
		f.breakReplica("s0001-a1", &api.Fault{Name: name, Scope: api.Scope_SCOPE_SHARD}, change)
		f.world.Run(20 * time.Second)
		_, body := f.serve("a-agent1").get(t, "/metrics?token="+token)
		wantText(t, body, "cellmend_longest_outage_seconds 20")
	}
}

func TestEveryShardThatStatusCallsDownIsAnOutageThoughNoAgentHasAFaultForIt(t *testing.T) {
	type changes = map[string]func(*api.Sighting)
	for name, c := range map[string]struct {
		changes changes
		down    bool
	}{
		"the primary and a follower are silent":       {changes{"a1": dead, "b1": dead, "c1": orphaned}, true},
		"every member is silent":                      {changes{"a1": dead, "b1": dead, "c1": dead}, true},
		"no follower acknowledges":                    {changes{"b1": acksOff, "c1": acksOff}, true},
		"a follower is silent":                        {changes{"b1": dead}, false},
		"only one follower is cut from the primary":   {changes{"b1": orphaned}, false},
		"only its own agents can't reach the primary": {changes{"a1": dead}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			outage := func() (seconds float64) {
				_, body := f.serve("b-agent1").get(t, "/metrics?token="+token)
				_, value, _ := strings.Cut(body, "\ncellmend_longest_outage_seconds ")
				_, err := fmt.Sscan(value, &seconds)
				f.check(err)
				return seconds
			}
			sound := maps.Clone(f.sightings)
			for id, change := range c.changes {
				f.breakReplica("s0001-"+id, nil, change)
			}
			f.world.Run(20 * time.Second)
			if got := outage(); c.down && (got <= 10 || got > 20) || !c.down && got != 0 {
				t.Errorf("after 20 s the longest outage is %v s", got)
			}
			f.sightings = sound
			f.world.Run(4 * time.Second)
			if got := outage(); got != 0 {
				t.Errorf("once it is over, the longest outage is %v s", got)
			}
		})
	}
}

func TestAShardWhoseMembersAreAllSilentHasAFaultOfItsOwn(t *testing.T) {
	f := newFleet(t, 1)
	for _, id := range []string{"s0001-a1", "s0001-b1", "s0001-c1"} {
		if got := text.Faults(f.overview("d-agent1")); strings.Contains(got, fault.MembersSilent) {
			t.Errorf("with %s answering: %s", id, got)
		}
		f.breakReplica(id, &api.Fault{Name: "unreachable", Scope: api.Scope_SCOPE_REPLICA}, dead)
	}
	wantText(t, text.Faults(f.overview("d-agent1")), fault.MembersSilent)
	wantText(t, text.Explanation(f.shard("d-agent1", "s0001"), nil), "Bring back the members' machines")
}

func TestAFaultKeepsItsAgeWhileItsAgentsRestart(t *testing.T) {
	f := newFleet(t, 1)
	open := func() {
		f.faults = nil
		f.breakReplica("s0001-b1", &api.Fault{Name: "ack-off", Scope: api.Scope_SCOPE_REPLICA, Wait: api.Wait_WAIT_MODE}, acksOff)
	}
	wantAge := func(seconds string) {
		t.Helper()
		_, body := f.serve("b-agent1").get(t, "/metrics?token="+token)
		wantText(t, body, `cellmend_oldest_fault_seconds{scope="replica",wait="mode"} `+seconds+".")
	}
	open()
	for _, together := range []string{"b-agent1", "b-agent2", "b-agent1 b-agent2", strings.Join(slices.Sorted(maps.Keys(f.agents)), " ")} {
		f.world.Run(20 * time.Second)
		for name := range strings.FieldsSeq(together) {
			f.agents[name].process.Stop()
			f.start(f.agents[name].self)
		}
	}
	f.world.Run(20 * time.Second)
	wantAge("100")
	open()
	f.world.Run(5 * time.Second)
	wantAge("5")
}
