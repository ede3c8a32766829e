package lab

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
)

// KeyPrefix is where a lab's machines leave word for each other in the global store.
const KeyPrefix = "/cellmend-lab/"

// The census is the list of every replica. The first machine takes it, and the
// others read it packed: if each listed the cells' stores itself, a thousand of
// them would swamp those stores just as the agents start the fleet.
const (
	censusPrefix = KeyPrefix + "census/"
	// censusDone is written last.
	censusDone = KeyPrefix + "census-done"
	// censusPart is well within what etcd takes in one request.
	censusPart = 512 << 10
)

// learnFleet waits for every replica to be placed, and notes those on other machines.
func (s *supervisor) learnFleet(ctx context.Context) error {
	if s.Prepared == "" {
		return nil
	}
	turns := sched.NewReal()
	defer turns.Stop()
	all, err := etcd.OpenAll(turns, s.config, s.stores.creds, "")
	if err != nil {
		return err
	}
	defer all.Close()
	// Every machine asks, so the more there are, the less often each does.
	every := 200*time.Millisecond + time.Duration(len(s.layout.Machines))*5*time.Millisecond
	learn := func() ([]*api.Registration, error) { return readCensus(all.Global) }
	if s.Machine == 0 {
		every, learn = 200*time.Millisecond, func() ([]*api.Registration, error) { return s.takeCensus(turns, all) }
	}
	var replicas []*api.Registration
	err = Retry(ctx, s.fleetPatience(), every, func() (err error) {
		stopped := turns.Enter(func() { replicas, err = learn() })
		return errors.Join(stopped, err)
	})
	if err != nil {
		return err
	}
	s.roster.learn(replicas)
	return s.saveShare(replicas)
}

func (s *supervisor) takeCensus(turns *sched.Real, all *etcd.Stores) (replicas []*api.Registration, err error) {
	admin := store.NewAdmin(turns, s.config.Fleet, all.Global, all.Cells)
	for _, cell := range s.config.Cells {
		listing, err := admin.Cell(cell.Name)
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, listing.Replicas...)
	}
	if want := s.layout.Topology.Replicas(); len(replicas) < want {
		return nil, fmt.Errorf("the hosts have registered only %d of %d replicas", len(replicas), want)
	}
	return replicas, writeCensus(all.Global, replicas)
}

func writeCensus(global store.KV, replicas []*api.Registration) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(replicas), packer.Close()); err != nil {
		return err
	}
	var puts []store.Op
	for part := range slices.Chunk(packed.Bytes(), censusPart) {
		puts = append(puts, store.Put(fmt.Sprintf("%s%04d", censusPrefix, len(puts)), part))
	}
	for _, put := range append(puts, store.Put(censusDone, nil)) {
		if _, err := global.Txn(&store.Txn{Then: []store.Op{put}}); err != nil {
			return err
		}
	}
	return nil
}

func readCensus(global store.KV) (replicas []*api.Registration, err error) {
	result, err := global.Txn(&store.Txn{If: []store.Cond{store.Is(censusDone, nil)}, Else: []store.Op{store.Get(censusPrefix).Prefix()}, Listing: true})
	if err != nil {
		return nil, err
	}
	if result.Succeeded {
		return nil, errors.New("the replicas have not all been placed: is machine 0 up?")
	}
	var parts []io.Reader
	for _, part := range result.Results[0].Pairs {
		parts = append(parts, bytes.NewReader(part.Value))
	}
	unpacked, err := gzip.NewReader(io.MultiReader(parts...))
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(unpacked).Decode(&replicas)
	return replicas, err
}
