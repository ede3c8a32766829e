package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// Each increment adds its own power of four to a counter, so a counter's value
// says exactly which increments it holds, and how many times each.
const (
	digitBits    = 2
	digitMask    = 1<<digitBits - 1
	writesPerKey = 30
)

type kind string

const (
	acknowledged kind = "acknowledged"
	refused      kind = "refused"
	unknown      kind = "unknown"
	read         kind = "read"  // an answer that claims to be current
	localRead    kind = "local" // an answer that may be old
	finalRead    kind = "final" // a replica's copy once all is quiet
)

// event is one request and its answer.
type event struct {
	Kind       kind
	Shard, Key string
	Via        string
	Direct     bool  `json:",omitempty"`
	Delta      int64 `json:",omitempty"`
	// Earlier and Later are the sums of its pipeline's increments of this key on each side of it.
	Earlier, Later int64 `json:",omitempty"`
	Value          int64
	Start, End     time.Time
	Error          string `json:",omitempty"`
}

func (e event) String() string {
	const clock = "15:04:05.000"
	return fmt.Sprintf("[%s %s via %s, delta %#x, value %#x, %s to %s %s]",
		e.Kind, e.Key, e.Via, e.Delta, e.Value, e.Start.Format(clock), e.End.Format(clock), e.Error)
}

// times says how often a counter's value holds this increment.
func (e event) times(value int64) int64 { return value / e.Delta & digitMask }

type history struct {
	mu      sync.Mutex
	events  []event
	waivers []waiver
	issued  map[string]int
	// latest is each shard's acknowledged increment that began last.
	latest map[string]event
	// highest is the last value that each shard's sequence gave out.
	highest map[string]int64
}

func newHistory() *history {
	return &history{issued: map[string]int{}, latest: map[string]event{}, highest: map[string]int64{}}
}

// given notes a value of a shard's sequence, and returns the highest so far.
func (h *history) given(shard string, value int64) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.highest[shard] = max(h.highest[shard], value)
	return h.highest[shard]
}

func (h *history) rewind(shard string, value int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.highest[shard] = value
}

func (h *history) nextIncrement(shard string) event {
	h.mu.Lock()
	defer h.mu.Unlock()
	n := h.issued[shard]
	h.issued[shard]++
	return event{Shard: shard, Key: keyOf(shard, n), Delta: 1 << (n % writesPerKey * digitBits), Start: time.Now()}
}

// ownCounter returns all the increments of a new counter, so that no other writer holds its row's lock.
func (h *history) ownCounter(shard string) (increments []event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	first := (h.issued[shard] + writesPerKey - 1) / writesPerKey * writesPerKey
	h.issued[shard] = first + writesPerKey
	for n := range writesPerKey {
		increments = append(increments, event{Shard: shard, Key: keyOf(shard, first), Delta: 1 << (n * digitBits)})
	}
	return increments
}

func (h *history) waive(w waiver) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waivers = append(h.waivers, w)
}

func keyOf(shard string, write int) string { return fmt.Sprintf("{@%s}%d", shard, write/writesPerKey) }

func (h *history) keys(shard string) (keys []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for n := 0; n < h.issued[shard]; n += writesPerKey {
		keys = append(keys, keyOf(shard, n))
	}
	return keys
}

func (h *history) newest(shard string) event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.latest[shard]
}

// lastBefore returns the last of a shard's writes that was acknowledged before a time.
func (h *history) lastBefore(shard string, t time.Time) (event, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range slices.Backward(h.events) {
		if e.Kind == acknowledged && e.Shard == shard && e.End.Before(t) {
			return e, true
		}
	}
	return event{}, false
}

// acknowledgedSince returns the writes that replicas, and not gateways, have taken since a time.
func (h *history) acknowledgedSince(from time.Time) []event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(only(h.events, acknowledged), func(e event) bool { return !e.Direct || e.Start.Before(from) })
}

func (h *history) add(e event) {
	e.End = time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events = append(h.events, e)
	if e.Kind == acknowledged && e.Start.After(h.latest[e.Shard].Start) {
		h.latest[e.Shard] = e
	}
}

func (h *history) save(path string) error {
	var lines bytes.Buffer
	counts := map[kind]int{}
	for _, e := range h.events {
		counts[e.Kind]++
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	fmt.Println("Requests:", counts)
	return os.WriteFile(path, lines.Bytes(), 0o600)
}
