package upkeep

import (
	"errors"
	"slices"
	"testing"
	"time"

	"cellmend/api"
)

func TestNoWaveOfRestartsHasTwoReplicasOfAShard(t *testing.T) {
	fleet := new(api.Placement)
	for _, name := range []string{"s1", "s2", "s3"} {
		fleet.Shards = append(fleet.Shards, &api.PlacedShard{Name: name, Health: api.Health_HEALTH_HEALTHY, Replicas: []*api.PlacedReplica{
			{Id: name + "-a1", Host: "a-host1"}, {Id: name + "-a2", Host: "a-host2"},
		}})
	}
	waves, err := wavesOf(fleet, []*visit{{host: &api.PlacedHost{Name: "a-host1"}, tried: "s2-a1"}, {host: &api.PlacedHost{Name: "a-host2"}}})
	restarts := map[string]int{}
	for _, wave := range waves {
		shards := map[string]bool{}
		for _, replica := range wave {
			shards[replica.shard] = true
			restarts[replica.id]++
		}
		if len(shards) != len(wave) {
			t.Errorf("a wave has %v", wave)
		}
	}
	if err != nil || len(restarts) != 5 || restarts["s2-a1"] != 0 || len(waves[0]) != 1 {
		t.Errorf("got %v (%v)", waves, err)
	}
}

func TestANewRollIsTheLatestThoughTheLastBeganByAFastClock(t *testing.T) {
	ended := func(reason string) *api.PlacedHost {
		return &api.PlacedHost{LastDrain: &api.Hold{Reason: reason, Released: true}}
	}
	ahead := time.Now().UTC().Add(time.Hour).Format(rollPrefix + rollStamp)
	fleet := &api.Placement{Hosts: []*api.PlacedHost{ended(ahead), ended(ahead + string(rollDone)), ended("roll of honour")}}
	if latest, finished := latestRoll(fleet); latest != ahead || !finished {
		t.Errorf("got %q, %v", latest, finished)
	}
	next := rollAfter(ahead)
	fleet.Hosts[0] = ended(next + string(hostBegun))
	if latest, finished := latestRoll(fleet); latest != next || finished {
		t.Errorf("got %q, %v", latest, finished)
	}
}

// A replica that a bad setting has broken is silent whenever its agent restarts it.
func TestARollThatIsRunAgainBreaksNoOtherHostWhileTheUnfinishedOneMustWait(t *testing.T) {
	stopped := &api.Hold{Reason: rollAfter("") + string(hostBegun), Released: true}
	for unfinished := range 2 {
		fleet := &api.Placement{Hosts: []*api.PlacedHost{{Name: "a-host1", Cell: "a", Alive: true}, {Name: "a-host2", Cell: "a", Alive: true}}}
		host := fleet.Hosts[unfinished]
		host.LastDrain = stopped
		r := &roll{Job: new(Job), Rolling: Rolling{AtOnce: 1}}
		if err := r.begin(fleet); err != nil {
			t.Fatal(err)
		}
		if batch, err := r.choose(t.Context(), fleet); err != nil || batch[0].host != host {
			t.Errorf("it does not begin at %s: %v", host.GetName(), err)
		}
		host.Alive = false
		if batch, err := r.choose(t.Context(), fleet); !errors.As(err, new(pending)) {
			t.Errorf("it does not wait for %s: it takes %d hosts, with %v", host.GetName(), len(batch), err)
		}
	}
}

func TestAResumedRollPassesOverNoHostThatHasAnotherVersion(t *testing.T) {
	done := &api.Hold{Reason: rollAfter("") + string(hostDone), Released: true}
	fleet := &api.Placement{
		Hosts:  []*api.PlacedHost{{Name: "a-host1", Alive: true, LastDrain: done}, {Name: "b-host1", Alive: true, LastDrain: done}},
		Shards: []*api.PlacedShard{{Replicas: []*api.PlacedReplica{{Host: "a-host1", Build: "0.3"}, {Host: "b-host1", Build: "0.2"}}}},
	}
	r := &roll{Job: &Job{Progress: func(string) {}}, Rolling: Rolling{Resume: true, Build: "0.3"}}
	if err := r.begin(fleet); err != nil || !slices.Equal(r.Left, []string{"b-host1"}) {
		t.Errorf("%v are left: %v", r.Left, err)
	}
}
