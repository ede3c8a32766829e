package roster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// Options say whose roster to keep.
type Options struct {
	// Path is the holder's cellmend.yaml, and Name that of its certificate.
	Path, Name string
	// Usable, if set, refuses a published configuration that the holder could not run with. The one in use then stays.
	// It is also given that of the holder's own file.
	Usable func(local, published *config.Config) error
	Log    *slog.Logger
}

// source is a configuration before the roster's hosts are added to it.
type source struct {
	config *config.Config
	text   []byte
}

// State is what a holder knows at one moment. It must not be changed.
type State struct {
	Roster *api.Roster
	// Config has the roster's hosts, and Text is the file that it was made from.
	Config *config.Config
	Text   []byte
	// Changed is closed when there is a later State.
	Changed <-chan struct{}

	source source
	digest string
	report *api.PartReport
}

// Keeper holds one part's roster, and the configuration that follows from it. It is safe for concurrent use.
type Keeper struct {
	Options
	dir   string
	files pki.Files
	local source
	// joined is set for a host whose file `cellmend join` wrote.
	joined bool
	state  atomic.Pointer[State]
	// held, if set, is the report of a part that goes on with an earlier configuration.
	held atomic.Pointer[api.PartReport]

	// mu lets one change through at a time.
	mu      sync.Mutex
	changed chan struct{}
	unsaved error
}

// Open reads a holder's file, and what it had learned when it last ran.
func Open(o Options) (*Keeper, error) {
	o.Name = strings.ToLower(o.Name)
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	k := &Keeper{Options: o}
	var err error
	if k.local.text, err = config.ReadFile(o.Path); err != nil {
		return nil, err
	}
	if k.dir, err = filepath.Abs(filepath.Dir(o.Path)); err != nil {
		return nil, err
	}
	if k.local.config, err = config.Parse(o.Path, k.local.text, k.dir); err != nil {
		return nil, err
	}
	k.files, k.joined = pki.Paths(k.local.config.Certs, o.Name), pki.Joined(k.local.config.Certs, o.Name)
	roster, err := pki.ReadRoster(k.files)
	if err != nil {
		return nil, err
	}
	k.adopt(roster, k.local)
	return k, nil
}

// State returns what the holder knows now.
func (k *Keeper) State() *State { return k.state.Load() }

// Config returns the configuration as it is now.
func (k *Keeper) Config() *config.Config { return k.State().Config }

// Local returns the configuration in the holder's own file.
func (k *Keeper) Local() *config.Config { return k.local.config }

// Joined reports whether the holder is a host that has joined.
func (k *Keeper) Joined() bool { return k.joined }

// Retired returns an error if the holder is a host that has been retired.
func (k *Keeper) Retired() error {
	if Find(k.State().Roster, k.Name).GetRetired() {
		return fmt.Errorf("%s %w", k.Name, pki.ErrRetired)
	}
	return nil
}

// choose returns the published configuration, unless the holder's own file is none of those that it replaces, and so is a later edit.
func (k *Keeper) choose(roster *api.Roster) (source, error) {
	p := Published(roster)
	if p.GetRevision() == 0 || !k.joined && !slices.Contains(p.GetReplaces(), k.local.config.Digest()) {
		return k.local, nil
	}
	published, err := config.Parse("the published configuration", p.GetText(), k.dir)
	if err != nil {
		return source{}, err
	}
	if published.Fleet != k.local.config.Fleet {
		return source{}, fmt.Errorf("the published configuration is that of the fleet %q", published.Fleet)
	}
	published = published.WithLocal(k.local.config)
	if k.Usable != nil && !Find(roster, k.Name).GetRetired() {
		err = k.Usable(k.local.config, published.WithHosts(roster.GetHosts()))
	}
	return source{published, p.GetText()}, err
}

// adopt makes a roster the present one.
func (k *Keeper) adopt(roster *api.Roster, fallback source) {
	chosen, err := k.choose(roster)
	if err != nil {
		k.Log.Warn("keeping the configuration in use", "error", err)
		chosen = fallback
	}
	earlier := k.changed
	k.changed = make(chan struct{})
	s := &State{Roster: roster, Config: chosen.config.WithHosts(roster.GetHosts()), Text: chosen.text, Changed: k.changed, source: chosen, digest: digestOf(roster)}
	s.report = &api.PartReport{Name: k.Name, Digest: s.Config.Digest(), Learned: learned(roster)}
	if err = errors.Join(err, k.unsaved); err != nil {
		s.report.Problem = err.Error()
	}
	if k.state.Store(s); earlier != nil {
		close(earlier)
	}
}

// Learn merges news into the roster, and stores it. The news is used even if it can't be stored, which the error then says.
func (k *Keeper) Learn(news *api.Roster, notary pki.Opener) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.State()
	merged := merge(now.Roster, k.believed(news, now.Roster, notary))
	same := merged.EqualVT(now.Roster)
	if same && k.unsaved == nil {
		return nil
	}
	if k.unsaved = pki.WriteRoster(k.files, merged); k.unsaved != nil {
		k.unsaved = fmt.Errorf("it can't store what it learns, so it would still admit retired hosts: let it write to %s (%w)", filepath.Dir(k.files.Roster), k.unsaved)
	}
	if !same || k.unsaved == nil {
		k.adopt(merged, now.source)
	}
	return k.unsaved
}

// believed returns the part of some news that may be added to a roster. Only an operator can publish or retire, and an agent can
// add only hosts whose names are made from a key, so it can't move one that is listed.
func (k *Keeper) believed(news, own *api.Roster, notary pki.Opener) *api.Roster {
	good := &api.Roster{RevokedTokens: news.GetRevokedTokens(), Publication: own.GetPublication()}
	if later(news, own) {
		if err := k.Check(news.GetPublication(), notary); err != nil {
			k.Log.Warn("ignoring a published configuration", "error", err)
		} else {
			good.Publication = news.GetPublication()
		}
	}
	vouched := Published(good).GetRetired()
	for _, h := range news.GetHosts() {
		if known := Find(own, h.GetName()); known != nil && further(known, h) >= 0 {
			continue
		}
		var err error
		if _, named := slices.BinarySearch(vouched, h.GetName()); h.GetRetired() && !named {
			err = CheckRetirement(h.GetRetirement(), notary, k.local.config.Fleet, h.GetName())
		} else if !h.GetRetired() && (h.GetRetirement() != nil || !pki.IsJoinedName(h.GetName())) {
			err = errors.New("that is not the entry of a host that has joined")
		}
		if err != nil {
			k.Log.Warn("ignoring news of a host", "name", h.GetName(), "error", err)
			continue
		}
		good.Hosts = append(good.Hosts, h)
	}
	return good
}

// CheckRetirement refuses one that no operator of a fleet has signed for a host.
func CheckRetirement(signed *api.Signed, notary pki.Opener, fleet, host string) error {
	r := new(api.Retirement)
	if err := notary.Open(signed, r, transport.RoleOperator); err != nil {
		return err
	}
	if r.GetFleet() != fleet || r.GetHost() != host {
		return fmt.Errorf("the retirement is that of %.80q in the fleet %.80q", r.GetHost(), r.GetFleet())
	}
	return nil
}

// Check is CheckPublication for the holder.
func (k *Keeper) Check(signed *api.Signed, notary pki.Opener) error {
	return CheckPublication(signed, notary, k.local.config.Fleet, k.files)
}

// CheckPublication refuses one that no operator of a fleet has signed, or whose revocation lists a holder could not start with.
func CheckPublication(signed *api.Signed, notary pki.Opener, fleet string, files pki.Files) error {
	p := new(api.Publication)
	if err := notary.Open(signed, p, transport.RoleOperator); err != nil {
		return err
	}
	if p.GetFleet() != fleet {
		return fmt.Errorf("the configuration is that of the fleet %.80q", p.GetFleet())
	}
	return pki.CheckLists(files, p.GetRevoked())
}

// report is what the holder says of the configuration that it runs with.
func (k *Keeper) report(creds *pki.Credentials) *api.PartReport {
	report := k.State().report.CloneVT()
	report.Revoked, report.Files = uint32(creds.Revoked()), k.ownFiles()
	if held := k.held.Load(); held != nil {
		report.Digest, report.Problem, report.UnderWay = held.GetDigest(), held.GetProblem(), held.GetUnderWay()
	}
	return report
}

// Part is a server that runs under a Keeper.
type Part struct {
	// Run serves until its context ends. It takes most changes from the Keeper as they come.
	Run func(context.Context, *config.Config) error
	// Fixed returns the digest of what Run reads only as it starts.
	Fixed func(*config.Config) string
	// Turn is how long the part waits before it runs again with a change to that, so that its fellows do not all pause at once.
	// If it is nil, the part goes on, and is reported as waiting for a restart.
	Turn func(*config.Config) time.Duration
}

// Run runs a part until ctx ends, or the part fails or is retired.
func (k *Keeper) Run(ctx context.Context, part Part) error {
	for {
		if err := k.Retired(); err != nil {
			return err
		}
		began := k.State()
		life, end := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() { k.awaitChange(life, began, part); end() })
		err := part.Run(life, began.Config)
		ended := life.Err() != nil
		end()
		if watcher.Wait(); err != nil || !ended || ctx.Err() != nil {
			return err
		}
	}
}

// awaitChange returns when a part has to stop.
func (k *Keeper) awaitChange(ctx context.Context, began *State, part Part) {
	defer k.held.Store(nil)
	for now := began; k.Retired() == nil; now = k.State() {
		if part.Fixed(now.Config) == part.Fixed(began.Config) {
			k.held.Store(nil)
		} else {
			held := began.report.CloneVT()
			held.Problem, held.UnderWay = "it has yet to start with the new configuration", part.Turn != nil
			if part.Turn == nil {
				held.Problem = "a change waits for its restart"
			}
			if k.held.Store(held); part.Turn != nil {
				sched.Rest(ctx, part.Turn(began.Config))
				k.Log.Info("starting again with a new configuration")
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-now.Changed:
		}
	}
}
