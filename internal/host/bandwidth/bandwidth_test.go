package bandwidth_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/host/bandwidth"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// fleet has the hosts a1, a2, b1, b2, c1 and c2, whose first letters are their cells.
type fleet struct {
	*testing.T
	world *sched.World
	net   *transport.Memory
	hosts map[string]*sched.Process
}

func newFleet(t *testing.T, limits config.CopyLimits) fleet {
	f := fleet{T: t, world: sched.NewWorld(1), hosts: map[string]*sched.Process{}}
	t.Cleanup(f.world.Close)
	f.net = transport.NewMemory(f.world)
	cfg := &config.Config{Fleet: "fleet", CopyLimits: limits}
	for _, cell := range []string{"a", "b", "c"} {
		hosts := []config.Host{{Name: cell + "1", Addr: cell + "1"}, {Name: cell + "2", Addr: cell + "2"}}
		cfg.Cells = append(cfg.Cells, config.Cell{Name: cell, Hosts: hosts})
		for _, host := range hosts {
			p, mux := f.world.NewProcess(), new(transport.Mux)
			bandwidth.Register(mux, p, f.dial(p), func() *config.Config { return cfg }, &api.Host{Name: host.Name, Cell: cell})
			f.net.Listen(transport.Endpoint{Name: host.Name, Addr: host.Addr}, p, mux)
			f.hosts[host.Name] = p
		}
	}
	return f
}

func (f fleet) dial(p *sched.Process) transport.Network {
	return f.net.Dial(p, transport.Peer{Role: transport.RoleHost})
}

type copying struct {
	from, to string
	sound    uint32
}

// expect runs the copies for some seconds, and compares their shares.
func (f fleet) expect(copies []copying, want ...uint64) {
	f.Helper()
	got, p := make([]uint64, len(copies)), f.world.NewProcess()
	f.world.Do(p, func() {
		for range 20 {
			for i, c := range copies {
				request := &api.ShareRequest{Fleet: "fleet", Replica: c.from + c.to, SourceHost: c.from, SourceCell: c.from[:1], SoundReplicas: c.sound}
				share := new(api.Share)
				if err := f.dial(p).Call(transport.Endpoint{Name: c.to, Addr: c.to}, request, share, 100*time.Millisecond); err != nil {
					f.Error(err)
				}
				got[i] = share.GetBytesPerSecond()
			}
			p.Sleep(250 * time.Millisecond)
		}
	})
	if !slices.Equal(got, want) {
		f.Errorf("%v got %v, not %v", copies, got, want)
	}
}

func TestWithNoLimitsThereIsNoShare(t *testing.T) {
	newFleet(t, config.CopyLimits{}).expect([]copying{{"a1", "b1", 2}}, 0)
}

func TestAHostsLimitCoversWhatItGivesAndTakes(t *testing.T) {
	f := newFleet(t, config.CopyLimits{Host: 90})
	f.expect([]copying{{"a1", "b1", 2}, {"a1", "c1", 2}, {"b2", "a1", 2}, {"a2", "c2", 2}}, 30, 30, 30, 90)
	f.expect([]copying{{"a1", "b1", 2}}, 90)
}

func TestALimitBetweenCellsIsSharedByAllTheirHostsThoughItsKeeperIsLost(t *testing.T) {
	f := newFleet(t, config.CopyLimits{BetweenCells: 100, Pairs: []config.PairLimit{{Cells: []string{"b", "c"}, Limit: 10}}})
	f.expect([]copying{{"a1", "b1", 2}, {"a2", "b2", 2}, {"c1", "b2", 2}, {"b1", "a1", 2}, {"b1", "b2", 2}}, 50, 50, 10, 100, 0)
	f.hosts["b1"].Pause()
	f.expect([]copying{{"a2", "b2", 2}}, 100)
}

func TestTheLeastProtectedShardGetsTheMost(t *testing.T) {
	newFleet(t, config.CopyLimits{Host: 210}).expect([]copying{{"a1", "b1", 1}, {"a2", "b1", 2}, {"c1", "b1", 4}}, 160, 40, 10)
}
