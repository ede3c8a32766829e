package plan_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

const observed = "{name: x, shards: 1, cells: [a, b, c], observers: {d: 1}}"

// beforePlacements is the protocol level of 0.3.
const beforePlacements = 3

// placeUnsigned places a replica as 0.3 does, and as a host can by itself.
func (f *fleet) placeUnsigned(r *api.Registration) {
	r.Placement = nil
	f.operate(time.Minute, func(p *sched.Process, _ *store.Admin) {
		host, _, err := f.cfg.Host(r.GetMember().GetHost())
		to := transport.Endpoint{Name: host.Name, Addr: host.Addr}
		must(0, err)
		must(0, f.net.Dial(p, transport.Peer(operatorsNotary)).Call(to, &api.PlaceRequest{Fleet: "f", Replica: r}, new(api.Registration), time.Second))
	})
}

func (f *fleet) expectChecked(checked bool, signed int) {
	f.Helper()
	specs, replicas := f.stored()
	unproven := func(r *api.Registration) bool {
		return !(placement.Signer{Notary: operatorsNotary, Fleet: "f"}).Proves(r)
	}
	if proven := slices.DeleteFunc(replicas, unproven); specs[0].GetHostsChecked() != checked || len(proven) != signed {
		f.Errorf("the spec is %v, and %d replicas are signed for", specs[0], len(proven))
	}
}

func TestApplyHasHostsCheckedOnceTheWholeFleetCanShowItsPlacements(t *testing.T) {
	f := newFleet(t)
	f.startHosts(beforePlacements)
	f.apply(observed, 1, 4)
	_, replicas := f.stored()
	for _, r := range replicas {
		f.placeUnsigned(r)
	}
	f.apply(observed, 0, 0)
	f.expectChecked(false, 0)

	f.startHosts(version.Level)
	observers := f.cfg.Cells[3].Hosts
	f.net.Route = func(p transport.Packet) []time.Duration {
		if p.Server.Name == observers[0].Name || p.Server.Name == observers[1].Name {
			return nil
		}
		return []time.Duration{time.Millisecond}
	}
	f.apply(observed, 0, 0)
	f.expectChecked(false, 3)

	f.net.Route = func(transport.Packet) []time.Duration { return []time.Duration{time.Millisecond} }
	f.apply(observed, 0, 0)
	f.expectChecked(true, 4)
}

func TestApplyLeavesHostsUncheckedWhileOneMayHaveReplicasThatNoStoreLists(t *testing.T) {
	f := newFleet(t)
	f.startHosts(beforePlacements)
	f.apply("{name: x, shards: 1, cells: [a, b, c]}", 1, 3)
	f.startHosts(version.Level)
	f.hosts[len(f.hosts)-1].Stop()
	f.stores["d"].Empty()
	f.world.Run(5 * time.Second)
	f.apply("{name: x, shards: 1, cells: [a, b, c]}", 0, 0)
	f.expectChecked(false, 3)
}

func TestApplyNeitherSignsNorUsesAReplicaThatAHostMadeUp(t *testing.T) {
	f := newFleet(t)
	f.apply("{name: x, shards: 1, cells: [a, b, c]}", 1, 3)
	f.expectChecked(true, 3)
	f.placeUnsigned(&api.Registration{Shard: "s0001", Member: &api.Member{Id: "spy", Host: f.cfg.Cells[3].Hosts[1].Name}, Engine: "simdb", Observer: true})
	f.apply(observed, 1, 1)
	f.expectChecked(true, 4)
}
