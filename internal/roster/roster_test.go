package roster_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/plan"
	"cellmend/internal/roster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type fleet struct {
	path string
	cfg  *config.Config
}

func newFleet(t *testing.T) fleet {
	path := filepath.Join(t.TempDir(), "cellmend.yaml")
	must(0, plan.Init(plan.Arrange("f", []plan.CellMachines{{Name: "a", Machines: []string{"10.0.0.1", "10.0.0.2"}}}), path))
	return fleet{path, must(config.Load(path))}
}

func (f fleet) open(name string) *roster.Keeper {
	return must(roster.Open(roster.Options{Path: f.path, Name: name}))
}

func (f fleet) creds(name string) *pki.Credentials { return must(pki.Load(f.cfg.Certs, "f", name)) }

// publication has a limit on copies, and an engine and a directory of certificates that no part may take from it.
func (f fleet) publication(t *testing.T, by string, at time.Time, limit config.Rate, replaced ...string) *api.Roster {
	cfg, path := *f.cfg, filepath.Join(t.TempDir(), "published.yaml")
	cfg.CopyLimits.Host, cfg.Certs, cfg.Engines = limit, "/elsewhere", map[string]config.Engine{"simdb": {Command: []string{"sh"}}}
	must(0, cfg.Save(path))
	p := &api.Publication{Fleet: "f", Revision: uint64(at.UnixMilli()), Text: must(os.ReadFile(path)), Replaces: append(replaced, f.cfg.Digest())}
	return &api.Roster{Publication: must(f.creds(by).Sign(p))}
}

const x, y = "a-xxxxxxxxxxxxxxxx", "a-yyyyyyyyyyyyyyyy"

func (f fleet) retirement(by, host string) *api.Roster {
	signed := must(f.creds(by).Sign(&api.Retirement{Fleet: "f", Host: host}))
	return &api.Roster{Hosts: []*api.RosterHost{{Name: host, Cell: "a", Addr: "10.0.0.9:7400", Retired: true, Retirement: signed}}}
}

func TestOnlyAnOperatorRetiresOrMovesAListedHost(t *testing.T) {
	f := newFleet(t)
	k, another := f.open("a-agent2"), f.retirement(pki.Operator, "a-host2")
	another.Hosts[0].Name = "a-host1"
	for _, news := range []*api.Roster{
		f.retirement("a-agent1", "a-host1"), newFleet(t).retirement(pki.Operator, "a-host1"), another,
		{Hosts: []*api.RosterHost{{Name: "a-host1", Retired: true}}}, {Hosts: []*api.RosterHost{{Name: "a-host1", Cell: "a", Addr: "10.0.0.9:7400"}}},
	} {
		if must(0, k.Learn(news, f.creds("a-agent2"))); k.Config().Digest() != f.cfg.Digest() {
			t.Fatalf("it believed %v", news)
		}
	}
	// A publication stands in for a signature under an authority that has been replaced.
	earlier := newFleet(t).retirement(pki.Operator, "a-host1")
	earlier.Publication = must(f.creds(pki.Operator).Sign(&api.Publication{Fleet: "f", Revision: 1, Retired: []string{"a-host1"}}))
	if must(0, k.Learn(earlier, f.creds("a-agent2"))); !roster.Find(k.State().Roster, "a-host1").GetRetired() {
		t.Error("a published retirement was dropped")
	}
}

func TestNewsGivesTheSameRosterInAnyOrderAndOutlastsARestart(t *testing.T) {
	f, now := newFleet(t), time.Now()
	host := func(name string, retired bool) *api.Roster {
		if retired {
			return f.retirement(pki.Operator, name)
		}
		return &api.Roster{Hosts: []*api.RosterHost{{Name: name, Cell: "a", Addr: "10.0.0.9:7400"}}}
	}
	news := []*api.Roster{
		host(x, false), host(x, true), host(y, false), host("a-host1", true), host("a-host1", true), {RevokedTokens: []string{"t"}},
		f.publication(t, pki.Operator, now, 1<<20), f.publication(t, pki.Operator, now.Add(time.Second), 2<<20),
	}
	for _, name := range []string{"a-agent1", "a-agent2"} {
		k := f.open(name)
		for _, piece := range news {
			must(0, k.Learn(piece, f.creds(name)))
		}
		slices.Reverse(news)
	}
	one, other := f.open("a-agent1").State(), f.open("a-agent2").State()
	var hosts []string
	for _, h := range other.Config.Hosts() {
		hosts = append(hosts, h.GetName())
	}
	if !one.Roster.EqualVT(other.Roster) || !slices.Equal(hosts, []string{"a-host2", y}) || other.Config.CopyLimits.Host != 2<<20 {
		t.Errorf("the rosters are %v and %v, with the hosts %v", one.Roster, other.Roster, hosts)
	}
	if cfg := one.Config; cfg.Certs != f.cfg.Certs || !slices.Equal(cfg.Engines["simdb"].Command, f.cfg.Engines["simdb"].Command) {
		t.Errorf("a publication changed what is the machine's own: %+v", cfg)
	}
}

func TestOnlyAnOperatorOfTheFleetPublishes(t *testing.T) {
	f := newFleet(t)
	k := f.open("a-host1")
	for _, news := range []*api.Roster{f.publication(t, "a-agent1", time.Now(), 1<<20), newFleet(t).publication(t, pki.Operator, time.Now(), 1<<20)} {
		if must(0, k.Learn(news, f.creds("a-host1"))); k.Config().CopyLimits.Host != 0 {
			t.Error("it was obeyed")
		}
	}
}

func TestAnEditedFileWinsUntilTheNextPublicationAndAnOldCopyNever(t *testing.T) {
	f, began := newFleet(t), time.Now().Add(-time.Hour)
	expect := func(limit config.Rate) {
		t.Helper()
		for _, written := range []time.Time{began.AddDate(-1, 0, 0), began.AddDate(1, 0, 0)} {
			must(0, os.Chtimes(f.path, written, written))
			if got := f.open("a-host1").Config().CopyLimits.Host; got != limit {
				t.Errorf("with a file of %v, the limit is %v, not %v", written, got, limit)
			}
		}
	}
	must(0, f.open("a-host1").Learn(f.publication(t, pki.Operator, began, 1<<20), f.creds("a-host1")))
	expect(1 << 20)
	edited := *f.cfg
	edited.CopyLimits.Host = 2 << 20
	must(0, edited.Save(f.path))
	expect(2 << 20)
	must(0, f.open("a-host1").Learn(f.publication(t, pki.Operator, began.Add(2*time.Hour), 3<<20, edited.Digest()), f.creds("a-host1")))
	expect(3 << 20)
}
