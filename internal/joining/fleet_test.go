package joining_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/console/upkeep"
	"cellmend/internal/joining"
	"cellmend/internal/lab"
	"cellmend/internal/lab/labtest"
	"cellmend/internal/pki"
	"cellmend/internal/plan"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fleet is a lab of three cells, each with one host, and with one new machine in cell a.
type fleet struct {
	*testing.T
	*lab.Lab
	agents *operator.Client
	fresh  lab.Process
}

func up(t *testing.T, programs string) *fleet {
	cell := func(name string, agents, newHosts int) lab.Cell {
		return lab.Cell{Name: name, Hosts: 1, NewHosts: newHosts, Agents: agents, StoreMembers: 1}
	}
	l := must(lab.Up(t.Context(), lab.Options{Dir: labtest.KeepingLogs(t, t.TempDir()), Programs: programs, Topology: lab.Topology{
		Cells: []lab.Cell{cell("a", 2, 1), cell("b", 1, 0), cell("c", 1, 0)}, Global: []string{"b"}, Groups: []plan.Group{{Name: "main", Shards: 2}},
	}}))
	f := &fleet{T: t, Lab: l, agents: must(operator.Dial(l.Config()))}
	t.Cleanup(func() { f.agents.Close(); must(0, l.Down()) })
	hosts := must(l.Processes(t.Context(), "a/host"))
	f.fresh = hosts[slices.IndexFunc(hosts, func(p lab.Process) bool { return p.New })]
	return f
}

// try runs a command, and returns its output, or else an error with its complaint.
func (f *fleet) try(input string, args ...string) (string, error) {
	var complaint strings.Builder
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	command := f.Command(ctx, args...)
	command.Stdin, command.Stderr = strings.NewReader(input), &complaint
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", args[0], err, &complaint)
	}
	return string(output), err
}

func (f *fleet) run(args ...string) string { return must(f.try("", args...)) }

func (f *fleet) refused(err error, words string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		f.Errorf("got %v, want a refusal with %q", err, words)
	}
}

func (f *fleet) await(what string, test func() error) {
	f.Helper()
	if err := lab.Retry(f.Context(), time.Minute, 50*time.Millisecond, test); err != nil {
		f.Fatalf("%s: %v", what, err)
	}
}

func (f *fleet) inject(action lab.Action, targets ...string) (undo func()) {
	id := must(f.Inject(f.Context(), lab.Fault{Action: action, Targets: targets})).ID
	return func() { must(f.Undo(f.Context(), id)) }
}

// join has a machine at one of the lab's unused addresses join through the agent of cell c.
func (f *fleet) join(token, dir string, machine int, more ...string) (joined joining.Joined, err error) {
	subnet := strings.Join(strings.Split(f.fresh.Addr, ".")[:2], ".")
	output, err := f.try(token, append([]string{
		"join", f.Config().Cells[2].Agents[0].HTTP, "--cell", "a", "--token-file", "-", "--json", "--dir", dir, "--address", fmt.Sprint(subnet, ".250.", machine),
	}, more...)...)
	if err == nil {
		err = json.Unmarshal([]byte(output), &joined)
	}
	return joined, err
}

func (f *fleet) start() {
	f.inject(lab.Join, f.fresh.Name)
	f.awaitAlive()
}

func (f *fleet) awaitAlive() {
	f.await("the joined host's start", func() error {
		placement, err := f.agents.Placement(f.Context())
		if !upkeep.FindHost(placement, f.fresh.Name).GetAlive() {
			return errors.Join(err, errors.New("it is not alive"))
		}
		return nil
	})
}

func (f *fleet) awaitOld(names ...string) {
	f.Helper()
	f.await("the parts with an old configuration", func() error {
		overview, err := f.agents.Overview(f.Context(), false)
		var old []string
		for _, part := range overview.GetOldConfigurations() {
			old = append(old, part.GetName())
		}
		if err != nil || !slices.Equal(old, names) {
			return fmt.Errorf("they are %v, and not %v (%w)", overview.GetOldConfigurations(), names, err)
		}
		return nil
	})
}

func (f *fleet) awaitHealthy() {
	f.Helper()
	f.await("the shards' health", func() error {
		overview, err := f.agents.Overview(f.Context(), false)
		if counts := overview.GetCounts(); err != nil || counts.GetHealthy() != 2 {
			return fmt.Errorf("%v (%w)", counts, err)
		}
		return nil
	})
}

// opens names the parts that answer the holder of a host's key.
func (f *fleet) opens(creds *pki.Credentials) (names []string) {
	dialer := mtls.NewDialer(creds, mtls.Options{})
	defer dialer.Close()
	for _, p := range must(f.Processes(f.Context(), "agent", "b-host1", "b-host1/replica")) {
		err := dialer.Call(transport.Endpoint{Name: p.Name, Addr: p.APIAddr, Host: p.Host}, new(api.HelloRequest), new(api.Hello), 10*time.Second)
		if _, answered := errors.AsType[*api.Refusal](err); answered {
			names = append(names, p.Name)
		}
	}
	turns := sched.NewReal()
	defer turns.Stop()
	kv := must(etcd.Open(turns, f.Config(), "a", creds, ""))
	defer kv.Close()
	must(0, turns.Enter(func() {
		if _, err := kv.Txn(&store.Txn{Then: []store.Op{store.Get(store.MarkKey)}}); err == nil {
			names = append(names, "a-store1")
		}
	}))
	return names
}

func TestOnRealProcesses(t *testing.T) {
	programs := labtest.Programs(t)
	for name, test := range map[string]func(*fleet){"Tokens": tokens, "Retirement": retirement, "Publication": publication, "Renewal": renewal, "TwoAtOnce": twoAtOnce} {
		t.Run(name, func(t *testing.T) { test(up(t, programs)) })
	}
}

func tokens(f *fleet) {
	backups, dirs := f.TempDir(), []string{f.TempDir(), f.TempDir(), f.TempDir(), f.TempDir()}
	must(0, os.WriteFile(filepath.Join(backups, "s0001.conf"), []byte("a phrase"), 0o600))
	token := f.run("token", "create", "--cell", "a", "--uses", "2", "--backup-files", backups)
	_, err := f.join(token, f.TempDir(), 9, "--cell", "b")
	f.refused(err, "only for cell a")
	_, err = f.join(token[:len(token)-20], f.TempDir(), 9)
	f.refused(err, "damaged")
	_, err = f.join(token, f.TempDir(), 9, "--address", f.Config().Cells[0].Agents[0].Addr)
	f.refused(err, "is given to both")

	_, err = f.join(token, f.TempDir(), 9, "--address", "127.0.0.1")
	f.refused(err, "outside the cell's joins-from")
	_, err = f.try("", "token", "create", "--cell", "b")
	f.refused(err, "takes no joins")

	// Of four machines at once, only two get in, and each has a salt of its own.
	var joins sync.WaitGroup
	joined, errs := make([]joining.Joined, len(dirs)), make([]error, len(dirs))
	for i, dir := range dirs {
		joins.Go(func() { joined[i], errs[i] = f.join(token, dir, i+1, "--backup-dir", filepath.Join(dir, "backup")) })
	}
	joins.Wait()
	verifiers, winner := map[string]bool{}, 0
	for i, dir := range dirs {
		if errs[i] != nil {
			f.refused(errs[i], "used up")
			continue
		}
		checker := must(config.LoadChecker(filepath.Join(dir, "password"), joined[i].Name))
		if !checker.Admits([]byte(f.Password())) || string(must(os.ReadFile(filepath.Join(dir, "backup", "s0001.conf")))) != "a phrase" {
			f.Errorf("%s lacks its secrets", joined[i].Name)
		}
		f.await("the history", func() error {
			if history := f.run("history", "--fault", "join"); strings.Count(history, joined[i].Name) != 1 {
				return errors.New(history)
			}
			return nil
		})
		verifiers[string(checker.Verifier())], winner = true, i
	}
	if len(verifiers) != 2 {
		f.Fatalf("%d machines joined with salts of their own: %v", len(verifiers), errs)
	}

	brief, revoked := f.run("token", "create", "--expires", "5s"), f.run("token", "create")
	ends := time.Now().Add(5 * time.Second)
	f.run("token", "revoke", must(joining.ParseToken(revoked)).ID())
	_, err = f.join(revoked, f.TempDir(), 9)
	f.refused(err, "revoked")

	// One token is another fleet's of the same name. The other has this fleet's authorities, and a secret that no operator has granted.
	other := filepath.Join(f.TempDir(), "cellmend.yaml")
	must(0, plan.Init(plan.Arrange("lab", []plan.CellMachines{{Name: "a", Machines: []string{"127.0.0.1"}}}), other))
	elsewhere := must(config.Load(other))
	elsewhere.Cells[0].JoinsFrom = []string{"127.0.0.0/8"}
	must(0, elsewhere.Save(other))
	for path, words := range map[string]string{other: "not an agent of this fleet", f.ConfigPath(): "no such token"} {
		stranger, _, err := joining.NewToken(must(config.Load(path)), path, joining.Terms{Life: time.Hour, Uses: 1})
		_, err = f.join(must(stranger, err).Text(), f.TempDir(), 9)
		f.refused(err, words)
	}
	time.Sleep(time.Until(ends))
	_, err = f.join(brief, f.TempDir(), 9)
	f.refused(err, "expired")

	f.inject(lab.Kill, "agent")
	if again := must(f.join("", dirs[winner], winner+1)); !again.Already || again.Name != joined[winner].Name {
		f.Errorf("a repeat gave %+v", again)
	}
	_, err = f.join(token, dirs[winner], 9)
	f.refused(err, "never changes")
}

func retirement(f *fleet) {
	image := f.TempDir()
	copied, oldFile := filepath.Join(image, "certs"), filepath.Join(image, "cellmend.yaml")
	must(0, errors.Join(os.CopyFS(copied, os.DirFS(f.Config().Certs)), os.Link(f.ConfigPath(), oldFile), os.Link(f.Config().PasswordFile, filepath.Join(image, "password"))))
	old := must(pki.Load(copied, "lab", "a-host1"))
	const doors = 8
	f.await("the doors of a host in good standing", func() error {
		if opened := f.opens(old); len(opened) != doors {
			return fmt.Errorf("it opens only %v", opened)
		}
		return nil
	})
	_, err := f.try("", "retire", "a-host1", "--timeout", "1s")
	f.refused(err, "Run it again")
	if opened := f.opens(old); !slices.Contains(opened, "a-agent1") {
		f.Errorf("a host that shards need lost its key, and opens only %v", opened)
	}
	f.start()
	f.run("retire", "a-host1")
	f.run("retire", "a-host1")
	f.awaitOld()
	f.awaitHealthy()
	if opened := f.opens(old); len(opened) > 0 {
		f.Errorf("the retired key opens %v", opened)
	}

	// The host returns on a disk from before its retirement, and finds out.
	_, err = f.try("", "host", "--config", oldFile, "--name", "a-host1", "--data-dir", f.TempDir(), "--witness-dir", f.TempDir())
	f.refused(err, "has been retired")

	stolen := must(f.join(f.run("token", "create"), f.TempDir(), 2))

	// Every part restarts with its old file and no store. The retired key stays out, and the joined host's replicas return.
	restoreStores := f.inject(lab.Kill, "global-store", "cell-store")
	f.inject(lab.Upgrade, "agent", "host")
	f.await("the return of the agents", f.agentsAnswer)
	if opened := f.opens(old); len(opened) > 0 {
		f.Errorf("after restarts, the retired key opens %v", opened)
	}
	_, err = f.try("", "retire", stolen.Name, "--at-once")
	f.refused(err, "add --force")
	_, err = f.try("", "retire", stolen.Name, "--at-once", "--force")
	f.refused(err, "its key has ended")
	restoreStores()
	f.inject(lab.Kill, f.fresh.Name+"/replica", "b-host1/replica")
	f.awaitHealthy()
	f.awaitOld()

	// A machine that was off during its retirement finds out, and stays out.
	dir := f.TempDir()
	joined := must(f.join(f.run("token", "create"), dir, 1))
	f.run("retire", joined.Name)
	f.awaitOld()
	_, err = f.join("", dir, 1)
	f.refused(err, "has been retired")
	_, err = f.try("", "host", "--config", joined.Config, "--name", joined.Name, "--data-dir", f.TempDir(), "--witness-dir", f.TempDir())
	f.refused(err, "has been retired")
	if successor := must(f.join(f.run("token", "create"), f.TempDir(), 1)); successor.Name == joined.Name {
		f.Error("a machine with an empty disk took the old name")
	}
}

// Every shard can do without either host, and none without both.
func twoAtOnce(f *fleet) {
	f.awaitHealthy()
	var commands sync.WaitGroup
	hosts, errs := []string{"b-host1", "c-host1"}, make([]error, 2)
	for i, host := range hosts {
		commands.Go(func() { _, errs[i] = f.try("", "retire", host, "--at-once", "--timeout", "5s") })
	}
	commands.Wait()
	known := must(roster.Load(f.Context(), f.ConfigPath(), pki.Operator)).Roster
	if roster.Find(known, hosts[0]).GetRetired() == roster.Find(known, hosts[1]).GetRetired() {
		f.Errorf("just one should have been retired: %v", errs)
	}
}

// agentsAnswer fails unless every agent answers.
func (f *fleet) agentsAnswer() (err error) {
	dialer := mtls.NewDialer(must(pki.Load(f.Config().Certs, "lab", pki.Operator)), mtls.Options{})
	defer dialer.Close()
	for _, a := range f.Config().Agents() {
		err = errors.Join(err, dialer.Call(transport.Endpoint{Name: a.GetName(), Addr: a.GetAddr()}, &api.HelloRequest{Fleet: "lab"}, new(api.Hello), 5*time.Second))
	}
	return err
}

// edited saves a changed copy of the configuration, which no part starts from.
func (f *fleet) edited(change func(*config.Config)) string {
	cfg, path := must(config.Load(f.ConfigPath())), filepath.Join(f.TempDir(), "cellmend.yaml")
	change(cfg)
	must(0, cfg.Save(path))
	return path
}

func publication(f *fleet) {
	f.start()
	_, err := f.try("", "publish", "--config", f.edited(func(cfg *config.Config) { cfg.Cells[1].Hosts = nil }))
	f.refused(err, "lacks b-host1")

	// A cell is added with every store down, while one host is frozen.
	at := func(port int) string {
		return fmt.Sprint(strings.Join(strings.Split(f.fresh.Addr, ".")[:2], "."), ".251.1:", port)
	}
	path := f.edited(func(cfg *config.Config) {
		cfg.Cells = append(cfg.Cells, config.Cell{
			Name: "d", JoinsFrom: cfg.Cells[0].JoinsFrom, Store: config.Store{Members: []config.StoreMember{{Name: "d-store1", Addr: at(7410), Peer: at(7411)}}},
			Agents: []config.Agent{{Name: "d-agent1", Addr: at(7401), HTTP: at(7402)}},
		})
	})
	before := must(f.Processes(f.Context(), "agent"))
	restoreStores, thaw := f.inject(lab.Kill, "global-store", "cell-store"), f.inject(lab.Freeze, "c-host1")
	f.run("publish", "--config", path)
	restoreStores()
	f.awaitOld("c-host1", "d-store1", "d-agent1")
	if status := f.run("status"); !strings.Contains(status, "OLD CONFIGURATION at c-host1") {
		f.Error(status)
	}
	thaw()
	f.awaitOld("d-store1", "d-agent1")
	if after := must(f.Processes(f.Context(), "agent")); !slices.Equal(after, before) {
		f.Errorf("the agents went from %v to %v", before, after)
	}
	f.inject(lab.Upgrade, "agent")
	f.awaitOld("d-store1", "d-agent1")

	// The new cell's parts start from their own files, and a machine joins it through another cell's agent.
	must(pki.Provision(must(config.Load(path)), false))
	ctx, stop := context.WithCancel(f.Context())
	defer stop()
	for _, args := range [][]string{{"store", "--name", "d-store1", "--data-dir", f.TempDir()}, {"agent", "--name", "d-agent1"}} {
		part := f.Command(ctx, append(args, "--config", path)...)
		must(0, part.Start())
		defer func() { stop(); _ = part.Wait() }() // it is killed
	}
	f.awaitOld()

	// The parts' own file is changed, with no restart. The next publication replaces that one too, however new it looks.
	copied := must(config.Load(f.ConfigPath()))
	copied.CopyLimits.Host = 1 << 30
	must(0, errors.Join(copied.Save(f.ConfigPath()), os.Chtimes(f.ConfigPath(), time.Time{}, time.Now().AddDate(1, 0, 0))))
	f.run("publish", "--config", path)
	f.inject(lab.Upgrade, "agent")
	f.awaitOld()

	must(f.join(f.run("token", "create", "--cell", "d"), f.TempDir(), 1, "--cell", "d"))

	f.inject(lab.Kill, "global-store")
	f.inject(lab.Kill, f.Shards()[0].Name+"/follower")
	f.awaitHealthy()
}

func renewal(f *fleet) {
	f.start()
	f.run("retire", "a-host1")
	certs := filepath.Join(f.Dir(), "machines", f.fresh.Name, "certs")
	first := string(must(os.ReadFile(pki.Paths(certs, f.fresh.Name).Cert)))
	// The host's signer is revoked, and it has no copy of the list.
	f.run("init", "--dir", filepath.Dir(f.ConfigPath()), "--revoke", "a-agent1,a-agent2")
	f.await("a new certificate", func() error {
		if string(must(os.ReadFile(pki.Paths(certs, f.fresh.Name).Cert))) == first {
			return errors.New("it has the first")
		}
		return nil
	})
	f.awaitOld(f.fresh.Name)
	f.run("publish")
	f.awaitOld()
	f.awaitHealthy()

	// A host whose certificate is of no use starts all the same.
	must(0, os.WriteFile(pki.RenewedFile(certs, f.fresh.Name), []byte(first), 0o644))
	f.inject(lab.Upgrade, f.fresh.Name)
	f.await("a usable certificate", func() error { _, err := pki.Load(certs, "lab", f.fresh.Name); return err })
	f.awaitAlive()
	f.inject(lab.Kill, f.fresh.Name+"/replica")
	f.awaitHealthy()
}
