// Package storetest runs real stores on loopback, inside a test or an experiment.
package storetest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/loopback"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
)

// patience bounds a store's start, on a busy machine.
const patience = time.Minute

// Fleet is a configuration, its certificates, and the members of its stores
// that are running. It is for one goroutine.
type Fleet struct {
	Config  *config.Config
	dir     string
	network *loopback.Range
	running map[string]func() error
	closers []func()
}

// New lays out a fleet in a directory: a global store with members global-1 and
// up, and for each cell a store of one member, an agent and a host. Its
// addresses are in a range of 127.x that is its own until Close. Nothing runs yet.
func New(dir string, globalMembers int, cells ...string) (*Fleet, error) {
	return Named("test", dir, globalMembers, cells...)
}

// Named is New, for a fleet of a given name.
func Named(fleet, dir string, globalMembers int, cells ...string) (*Fleet, error) {
	network, err := loopback.Claim()
	if err != nil {
		return nil, err
	}
	machine := 0
	next := func() string {
		machine++
		return network.Machine(machine)
	}
	storeMember := func(name string) config.StoreMember {
		ip := next()
		return config.StoreMember{Name: name, Addr: ip + ":12379", Peer: ip + ":12380"}
	}
	cfg := &config.Config{Fleet: fleet, Certs: filepath.Join(dir, "certs")}
	for i := range globalMembers {
		cfg.Global.Members = append(cfg.Global.Members, storeMember(fmt.Sprint("global-", i+1)))
	}
	for _, name := range cells {
		agent := next()
		cfg.Cells = append(cfg.Cells, config.Cell{
			Name:   name,
			Store:  config.Store{Members: []config.StoreMember{storeMember(name + "-store1")}},
			Agents: []config.Agent{{Name: name + "-agent1", Addr: agent + ":17000", HTTP: agent + ":17001"}},
			Hosts:  []config.Host{{Name: name + "-host1", Addr: next() + ":17100", Ports: config.PortRange{First: 18000, Last: 18099}}},
		})
	}
	_, err = pki.Provision(cfg, false)
	return &Fleet{Config: cfg, dir: dir, network: network, running: map[string]func() error{}}, err
}

// Member returns a member's options.
func (f *Fleet) Member(name string) member.Options {
	return member.Options{Config: f.Config, Name: name, DataDir: filepath.Join(f.dir, name)}
}

// Start runs members, and does not wait for them.
func (f *Fleet) Start(names ...string) {
	for _, name := range names {
		ctx, cancel := context.WithCancel(context.Background())
		ended, options := make(chan error, 1), f.Member(name)
		go func() { ended <- member.Run(ctx, options) }()
		f.running[name] = func() error {
			cancel()
			return <-ended
		}
	}
}

// Stop ends members, and returns any error that they ended with.
func (f *Fleet) Stop(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, f.running[name]())
		delete(f.running, name)
	}
	return err
}

// Reboot has stopped members lose what they keep in memory.
func (f *Fleet) Reboot(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(f.Member(name).WitnessPath()))
	}
	return err
}

// Wipe empties stopped members' disks.
func (f *Fleet) Wipe(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(f.Member(name).DataDir))
	}
	return err
}

// Connect starts a process with one holder's certificate, which ends with the fleet.
func (f *Fleet) Connect(holder string) (*sched.Real, *etcd.Stores, error) {
	creds, err := pki.Load(f.Config.Certs, f.Config.Fleet, holder)
	if err != nil {
		return nil, nil, err
	}
	turns := sched.NewReal()
	stores, err := etcd.OpenAll(turns, f.Config, creds, "")
	if err == nil {
		f.closers = append(f.closers, turns.Stop, stores.Close)
	}
	return turns, stores, err
}

// Ready waits until the stores of these cells take writes. "" is the global store.
func (f *Fleet) Ready(cells ...string) error {
	_, stores, err := f.Connect(pki.Operator)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, cell := range cells {
		if err := stores.Clients[cell].Ready(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close ends every process and member.
func (f *Fleet) Close() (err error) {
	for _, end := range f.closers {
		end()
	}
	for name := range f.running {
		err = errors.Join(err, f.Stop(name))
	}
	stores := []config.Store{f.Config.Global}
	for _, cell := range f.Config.Cells {
		stores = append(stores, cell.Store)
	}
	for _, store := range stores {
		for _, each := range store.Members {
			err = errors.Join(err, f.Reboot(each.Name))
		}
	}
	_ = f.network.Close() // a fleet may be closed twice
	return err
}
