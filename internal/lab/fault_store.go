package lab

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store/etcd"
)

// stores reaches a lab's stores as its operator. It keeps no connection, which
// would add to what they are measured to do.
type stores struct {
	config *config.Config
	creds  *pki.Credentials
}

func openStores(cfg *config.Config) (*stores, error) {
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, pki.Operator)
	return &stores{cfg, creds}, err
}

// with calls use with a client of the store that p is a member of.
func (o *stores) with(ctx context.Context, p *part, use func(context.Context, *etcd.Client) error) error {
	turns := sched.NewReal()
	defer turns.Stop()
	client, err := etcd.Open(turns, o.config, p.storeCell(), o.creds, "")
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return use(ctx, client)
}

// await returns once the store that p is a member of takes writes.
func (o *stores) await(ctx context.Context, p *part) error {
	if err := o.with(ctx, p, func(ctx context.Context, client *etcd.Client) error { return client.Ready(ctx) }); err != nil {
		return fmt.Errorf("the store of %s takes no writes: are all its members up? %w", p.Name, err)
	}
	return nil
}

// storeCell names a member's store: its cell, or "" for the global one.
func (p *part) storeCell() string {
	if p.Kind == GlobalStore {
		return ""
	}
	return p.Cell
}

// wholeStores widens the targets to every member of their stores, and returns
// the first member of each that is on this machine, which acts for its store.
func (k *strike) wholeStores() (firsts []*part) {
	var members []*part
	for _, p := range k.selected {
		members = append(members, p.members...)
	}
	k.selected = distinct(members)
	k.targets = local(k.selected)
	return local(firstMembers(k.selected))
}

// firstMembers returns the first member of each store that members belong to.
func firstMembers(members []*part) []*part {
	var firsts []*part
	for _, p := range members {
		firsts = append(firsts, p.members[0])
	}
	return distinct(firsts)
}

// slowRun is how long a slow store runs between its pauses.
const slowRun = 20 * time.Millisecond

// storeSlow keeps to the wall clock, so that members on different machines run together.
func (k *strike) storeSlow() error {
	signal := func(signal syscall.Signal) error {
		return send(signal, k.s.tree(filter(k.targets, func(p *part) bool { return !k.s.isFrozen(p) }))...)
	}
	if err := errors.Join(k.needRunning(), signal(syscall.SIGSTOP)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(k.s.life)
	ended := make(chan error, 1)
	go func() {
		var err error
		for period := k.Delay + slowRun; err == nil && sched.Rest(ctx, time.Until(time.Now().Truncate(period).Add(period))); {
			if err = signal(syscall.SIGCONT); err == nil && sched.Rest(ctx, slowRun) {
				err = signal(syscall.SIGSTOP)
			}
		}
		ended <- errors.Join(err, signal(syscall.SIGCONT))
	}()
	k.onUndo(func() error {
		cancel()
		return <-ended
	})
	return nil
}

func (k *strike) storeReadOnly() error {
	firsts := k.wholeStores()
	set := func(readOnly bool) error {
		return each(firsts, func(p *part) error {
			return k.s.stores.with(k.s.life, p, func(ctx context.Context, client *etcd.Client) error { return client.SetReadOnly(ctx, readOnly) })
		})
	}
	if err := set(true); err != nil {
		return err
	}
	k.onUndo(func() error { return set(false) })
	return nil
}

func (k *strike) backupPath(member *part) string {
	return k.imagePath(cmp.Or(member.storeCell(), "global") + ".snapshot")
}

// needOneMachine fails for a store on several machines, which would each need the same snapshot.
func (k *strike) needOneMachine() error {
	if slices.ContainsFunc(k.selected, func(p *part) bool { return p.Machine != p.members[0].Machine }) {
		return fmt.Errorf("the store's members are on different machines: use %s and %s there", DiskImage, DiskRollback)
	}
	return nil
}

// storeCommand runs one of the commands that an operator would.
func (k *strike) storeCommand(verb string, args ...string) error {
	ctx, cancel := context.WithTimeout(k.s.life, patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, k.s.program("cellmend"), append([]string{"store", verb, "--config", k.s.configPath()}, args...)...)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cellmend store %s: %w: %s", verb, err, bytes.TrimSpace(output))
	}
	return nil
}

// storeFlags name a member's store to such a command, which takes the global one by default.
func (p *part) storeFlags() []string {
	if cell := p.storeCell(); cell != "" {
		return []string{"--cell", cell}
	}
	return nil
}

func (k *strike) storeBackup() error {
	firsts := k.wholeStores()
	if err := k.needOneMachine(); err != nil {
		return err
	}
	return each(firsts, func(p *part) error {
		path := k.backupPath(p)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.RemoveAll(path)); err != nil {
			return err
		}
		return k.storeCommand("snapshot", append(p.storeFlags(), path)...)
	})
}

func (k *strike) storeRestore() error {
	firsts := k.wholeStores()
	if err := k.needOneMachine(); err != nil {
		return err
	}
	for _, p := range firsts {
		if _, err := os.Stat(k.backupPath(p)); err != nil {
			return fmt.Errorf("the store of %s has no such backup: take one first with %s", p.Name, StoreBackup)
		}
	}
	err := k.damage(func(p *part) error {
		if err := os.RemoveAll(p.DataDir); err != nil {
			return err
		}
		return k.storeCommand("restore", "--name", p.Name, "--data-dir", p.DataDir, k.backupPath(p))
	})
	if err != nil {
		return err
	}
	return each(firsts, func(p *part) error {
		if err := k.s.stores.await(k.s.life, p); err != nil {
			return err
		}
		return k.storeCommand("reopen", p.storeFlags()...)
	})
}

func (k *strike) storeEmpty() error {
	k.wholeStores()
	return k.diskEmpty()
}
