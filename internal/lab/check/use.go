package check

import (
	"slices"

	"cellmend/internal/lab/history"
)

// Use is what the fleet's processes used over a span.
type Use struct {
	// Stores are by name: "global", or a cell's.
	Stores map[string]*Store `json:"stores"`
	// RecordsRead is the sum over the stores.
	RecordsRead int64 `json:"records_read"`
	// Cost is by kind of process.
	Cost map[string]*Cost `json:"cost"`
}

// Store is what a store's own members counted.
type Store struct {
	Requests     int64 `json:"requests"`
	RecordsRead  int64 `json:"records_read"`
	LockAttempts int64 `json:"lock_attempts"`
	Latency      Times `json:"latency"`
}

// Cost is the sum over the processes of one kind.
type Cost struct {
	Processes int `json:"processes"`
	// Replicas is how many they hold or watch, counted once for each process.
	Replicas  int     `json:"replicas"`
	Cores     float64 `json:"cores"`
	PrivateMB float64 `json:"private_mb"`
	// These two are for each 1,000 of Replicas.
	CoresPer1000 float64 `json:"cores_per_1000"`
	MBPer1000    float64 `json:"mb_per_1000"`
}

func newUse() Use { return Use{Stores: map[string]*Store{}, Cost: map[string]*Cost{}} }

func (u *Use) add(m *history.Meter) {
	for name, used := range m.Stores {
		store := entry(u.Stores, name)
		store.Requests += used.Requests
		store.RecordsRead += used.RecordsRead
		store.LockAttempts += used.LockAttempts
		store.Latency.merge(used.Latency)
		u.RecordsRead += used.RecordsRead
	}
	for kind, used := range m.Processes {
		cost := entry(u.Cost, kind)
		cost.Processes += used.Count
		cost.Replicas += used.Replicas
		cost.Cores += used.Cores
		cost.PrivateMB += float64(used.PrivateBytes) / 1e6
	}
}

func (u *Use) closeUse() {
	for _, store := range u.Stores {
		store.Latency.close()
	}
	for _, cost := range u.Cost {
		if thousands := float64(cost.Replicas) / 1000; thousands > 0 {
			cost.CoresPer1000, cost.MBPer1000 = cost.Cores/thousands, cost.PrivateMB/thousands
		}
	}
}

// Remedy is where the time of one fault's repairs went.
type Remedy struct {
	Failed int   `json:"failed"`
	Took   Times `json:"took"`
	// Steps are in the order first seen.
	Steps []*RemedyStep `json:"steps"`
}

// RemedyStep is one step of a Remedy.
type RemedyStep struct {
	Name string `json:"name"`
	Times
}

func (r *Remedy) add(account *history.Remedy) {
	if account.Failed {
		r.Failed++
		return
	}
	r.Took.merge(nil).Add(micros(account.Micros), 1)
	for _, step := range account.Steps {
		i := slices.IndexFunc(r.Steps, func(s *RemedyStep) bool { return s.Name == step.Name })
		if i < 0 {
			i, r.Steps = len(r.Steps), append(r.Steps, &RemedyStep{Name: step.Name})
		}
		r.Steps[i].add(micros(step.Micros), true)
	}
}

func (r *Remedy) close() {
	r.Took.close()
	for _, step := range r.Steps {
		step.close()
	}
}
