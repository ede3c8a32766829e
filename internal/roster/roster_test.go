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
func (f fleet) publication(t *testing.T, by string, at time.Time, limit config.Rate) *api.Roster {
	cfg, path := *f.cfg, filepath.Join(t.TempDir(), "published.yaml")
	cfg.CopyLimits.Host, cfg.Certs, cfg.Engines = limit, "/elsewhere", map[string]config.Engine{"simdb": {Command: []string{"sh"}}}
	must(0, cfg.Save(path))
	p := &api.Publication{Fleet: "f", Revision: uint64(at.UnixMilli()), Text: must(os.ReadFile(path)), Replaces: []string{f.cfg.Digest()}}
	return &api.Roster{Publication: must(f.creds(by).Sign(p))}
}

func TestNewsGivesTheSameRosterInAnyOrderAndOutlastsARestart(t *testing.T) {
	f, now := newFleet(t), time.Now()
	host := func(name string, retired bool) *api.Roster {
		return &api.Roster{Hosts: []*api.RosterHost{{Name: name, Cell: "a", Addr: "10.0.0.9:7400", Retired: retired}}}
	}
	news := []*api.Roster{
		host("a-x", false), host("a-x", true), host("a-y", false), host("a-host1", true), {RevokedTokens: []string{"t"}},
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
	if !one.Roster.EqualVT(other.Roster) || !slices.Equal(hosts, []string{"a-host2", "a-y"}) || other.Config.CopyLimits.Host != 2<<20 {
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
		if got := f.open("a-host1").Config().CopyLimits.Host; got != limit {
			t.Errorf("the limit is %v, not %v", got, limit)
		}
	}
	must(0, f.open("a-host1").Learn(f.publication(t, pki.Operator, began, 1<<20), f.creds("a-host1")))
	expect(1 << 20)
	edited := *f.cfg
	edited.CopyLimits.Host = 2 << 20
	must(0, edited.Save(f.path))
	expect(2 << 20)
	must(0, f.open("a-host1").Learn(f.publication(t, pki.Operator, began.Add(2*time.Hour), 3<<20), f.creds("a-host1")))
	expect(3 << 20)
}
