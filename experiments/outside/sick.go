package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
)

// inboundLoss drops packets on their way to a primary. Either follower's acknowledgement will do, so most commits stay quick.
const inboundLoss = "loss --percent 30 --one-way"

// sickenPrimaries expects a primary that runs, and serves badly or not at all, to be moved.
func (f *fleet) sickenPrimaries(ctx context.Context) error {
	faults := []string{"block-port", "block-port --value new", "delay --delay 300ms", inboundLoss}
	if f.postgres {
		faults = append(faults, "freeze-server", "freeze-server --value checkpointer", "freeze-server --value walsender")
	} else {
		faults = append(faults, "disk-slow --delay 400ms", "disk-stall")
	}
	return f.eachShard(func(i int, shard string) error {
		for _, fault := range dealt(faults, i) {
			old, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			began := time.Now()
			command := fault + " " + old.Name
			if fault == inboundLoss {
				command = fault + " --peers " + old.Name
				for _, follower := range followers {
					command += " " + follower.Name
				}
			}
			if err := f.inject(ctx, command); err != nil {
				return err
			}
			err = await(ctx, began, func(context.Context) error {
				if _, moved := find(f.history.acknowledgedSince(began), func(e event) bool { return e.Shard == shard && e.Via != old.Name }); !moved {
					return errors.New("no other replica has taken a write")
				}
				return nil
			})
			f.verdict.expect(sickMoved, err == nil, "%s, %s: %v", old.Name, fault, err)
			f.notef("    %s, %s: %.1f s", old.Name, fault, time.Since(began).Seconds())
			if err := f.recover(ctx, shard, fault); err != nil {
				return err
			}
		}
		return nil
	})
}

// loseReplicas expects a replica that can never work again to be replaced. Each shard's second is its primary.
func (f *fleet) loseReplicas(ctx context.Context) error {
	faults := []string{"promise-lost", "promise-corrupt", "keep-down", "promise-lost", "promise-corrupt"}
	if !f.postgres {
		faults[1] = "disk-stall"
	}
	return f.eachShard(func(i int, shard string) error {
		for n, fault := range dealt(faults, i) {
			p, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			if n == 0 {
				p = followers[0]
			}
			faults := []string{fault + " " + p.Name}
			if strings.HasPrefix(fault, "promise") {
				// With its witness, a replica's token is mended from its data.
				if err := errors.Join(f.inject(ctx, faults...), f.recover(ctx, shard, fault)); err != nil {
					return err
				}
				faults = []string{"keep-down " + p.Name, "power-loss " + p.Name, faults[0], "heal " + p.Name}
			}
			began := time.Now()
			if err := f.inject(ctx, faults...); err != nil {
				return err
			}
			err = f.replaced(ctx, p, began)
			f.verdict.expect(lostReplaced, err == nil, "%s: %v", fault, err)
			f.notef("    %s, %s: %.1f s", p.Name, fault, time.Since(began).Seconds())
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// emptyHosts reinstalls each machine of a cell, so that its shards are placed again where others have been.
// The load's clients go on using every address that they ever had.
func (f *fleet) emptyHosts(ctx context.Context) error {
	served := map[string]string{}
	for _, host := range []string{"a-host1", "a-host2", "a-host1", ""} {
		rows, err := f.ps(ctx, "replica")
		if err != nil {
			return err
		}
		var lost []process
		for _, p := range rows {
			f.verdict.expect(portKept, served[p.Addr] == "" || served[p.Addr] == p.Shard, "%s has %s's address %s", p.Name, served[p.Addr], p.Addr)
			if served[p.Addr] = p.Shard; p.Host == host {
				lost = append(lost, p)
			}
		}
		if host == "" {
			break
		}
		if err := f.inject(ctx, "host-empty "+host, "heal "+host); err != nil {
			return err
		}
		began := time.Now()
		err = each(lost, func(_ int, p process) error {
			err := f.replaced(ctx, p, began)
			f.verdict.expect(lostReplaced, err == nil, "%s came back empty: %v", host, err)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) exposed(ctx context.Context) ([]string, error) {
	// The command's exit status says whether every shard is healthy.
	out, failure := f.run(ctx, "status", "--json")
	var status struct{ Exposed []string }
	if err := json.Unmarshal(out, &status); err != nil {
		return nil, errors.Join(err, failure)
	}
	return status.Exposed, nil
}

func (f *fleet) awaitExposed(ctx context.Context, want int) error {
	err := await(ctx, time.Now(), func(ctx context.Context) error {
		shards, err := f.exposed(ctx)
		if err == nil && len(shards) != want {
			err = fmt.Errorf("%v are exposed, and not %d shards", shards, want)
		}
		return err
	})
	f.verdict.expect(exposureEnds, err == nil, "%v", err)
	return err
}

// renewTerms restores the global store, and cuts a cell off as soon as no shard is said to be exposed.
func (f *fleet) renewTerms(ctx context.Context) error {
	if err := f.inject(ctx, "store-backup global-store", "kill s0001/primary"); err != nil {
		return err
	}
	if err := f.recoverAll(ctx, "a backup"); err != nil {
		return err
	}
	err := f.keepingSessions(ctx, "s0001", "a renewal", func() error {
		if err := f.inject(ctx, "store-restore global-store"); err != nil {
			return err
		}
		// Agents report nothing of a store that they have not reached again.
		sleep(ctx, 3*time.Second)
		return f.awaitExposed(ctx, 0)
	})
	if err != nil {
		return err
	}
	return f.cutCell(ctx, "")
}

// waiveCell restores the global store while a cell's store is dead, so that no term can be renewed.
func (f *fleet) waiveCell(ctx context.Context) error {
	if err := f.inject(ctx, "store-backup global-store", "kill c/cell-store"); err != nil {
		return err
	}
	// The lab's reopening reports the cell that it could not read.
	if err := f.inject(ctx, "store-restore global-store"); err != nil {
		f.notef("    %v", err)
	}
	if err := f.awaitExposed(ctx, usualShards); err != nil {
		return err
	}
	return f.eachShard(func(_ int, shard string) error {
		if err := f.injectByRole(ctx, shard, "keep-down PRIMARY"); err != nil {
			return err
		}
		f.expectDown(ctx, waiverNeeded, shard, "while exposed")
		// No write is waived here, so the history must have them all.
		if _, err := f.run(ctx, "failover", shard, "--accept-data-loss", "--yes"); err != nil {
			return err
		}
		return f.expectWrite(ctx, exposureEnds, shard, "after a waiver of a cell's store")
	})
}
