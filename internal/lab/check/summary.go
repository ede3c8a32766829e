package check

import (
	"encoding/json"
	"math"
	"time"

	"cellmend/internal/lab/history"
)

// Summary is the judgement of one run.
type Summary struct {
	Passed bool `json:"passed"`
	// Verdict is passed, failed or inconclusive.
	Verdict  string `json:"verdict"`
	Drill    string `json:"drill"`
	About    string `json:"about,omitempty"`
	Seed     uint64 `json:"seed"`
	Size     string `json:"size"`
	Engine   string `json:"engine"`
	Packed   bool   `json:"packed"`
	Machines int    `json:"machines"`
	Shards   int    `json:"shards"`
	Replicas int    `json:"replicas"`

	Promises map[string]*Promise `json:"promises"`
	Writes   Writes              `json:"writes"`
	// Wall has every repair by fault name, with all the time that passed.
	Wall map[string]*Times `json:"wall"`
	// Repairs are those of them whose clock never stopped.
	Repairs map[string]*Times `json:"repairs"`
	// Stopped are the others, by reason.
	Stopped           map[string]*Stopped `json:"stopped"`
	Outages           map[string]*Times   `json:"outages"`
	Failovers         int                 `json:"failovers"`
	NeedlessFailovers int                 `json:"needless_failovers"`
	SickMachineMoves  int                 `json:"sick_machine_moves"`
	StalledDiskMoves  int                 `json:"stalled_disk_moves"`
	Needless          Needless            `json:"needless"`
	// MovesBeforeLoad counts the changes of primary that came before the load began.
	MovesBeforeLoad int `json:"moves_before_load"`
	// Waivers counts the term changes in which an operator accepted data loss.
	Waivers int `json:"waivers"`
	// LockAttemptsEach is the global store's lock attempts for each term change.
	LockAttemptsEach float64 `json:"lock_attempts_each"`
	// Refusals counts, by code, the changes that replicas and hosts turned down.
	Refusals      map[string]int `json:"refusals"`
	Faults        int            `json:"faults"`
	FaultsSkipped int            `json:"faults_skipped"`
	// FaultsLate counts the wrong settings that were made only after a login had failed.
	FaultsLate int `json:"faults_late"`
	// WithoutPriority counts the agents, hosts and stores that could not go ahead of replicas.
	WithoutPriority int `json:"without_priority"`
	Use
	// Footprint is by kind of process, and for AllKinds.
	Footprint map[string]*Footprint `json:"footprint"`
	// Labels holds the figures of the timeline's labelled steps.
	Labels map[string]*Label `json:"labels"`
	// Remedies says where repairs' time went, by the agents' own account.
	Remedies map[string]*Remedy `json:"remedies"`
	// Timetable says where the machines' time went, if the drill recorded that.
	Timetable []*Phase `json:"timetable,omitempty"`

	Expectations []Judged `json:"expectations"`
	// Goals are reported, and do not decide Passed.
	Goals    []Judged          `json:"goals"`
	Problems []history.Finding `json:"problems"`
	// ProblemsInAll also counts those that are not listed.
	ProblemsInAll int      `json:"problems_in_all"`
	Notes         []string `json:"notes"`

	Timeline Timeline `json:"-"`
}

// Promise is the verdict on one promise.
type Promise struct {
	Held bool `json:"held"`
	// Checked is how many events were judged.
	Checked      int64             `json:"checked"`
	Violations   int               `json:"violations"`
	Inconclusive bool              `json:"inconclusive"`
	Findings     []history.Finding `json:"findings,omitempty"`
	Holes        []history.Finding `json:"holes,omitempty"`
}

// maxFindings is how many findings of one kind are kept.
const maxFindings = 20

func keep(findings []history.Finding, f history.Finding) []history.Finding {
	if len(findings) >= maxFindings {
		return findings
	}
	return append(findings, f)
}

func (s *Summary) problem(f history.Finding) {
	s.ProblemsInAll++
	s.Problems = keep(s.Problems, f)
}

func (p *Promise) broken(f history.Finding) {
	p.Violations++
	p.Findings = keep(p.Findings, f)
}

func (p *Promise) unclear(f history.Finding) {
	p.Inconclusive = true
	p.Holes = keep(p.Holes, f)
}

// Writes describes the load.
type Writes struct {
	history.Writes
	Lost      int64   `json:"lost"`
	PerSecond float64 `json:"per_second"`
	// Failed is refused plus unknown.
	Failed int64 `json:"failed"`
	// UntouchedPercent is the share acknowledged on shards that no fault hit.
	UntouchedPercent *float64 `json:"untouched_percent"`
	// Latency runs from when a write was due to its acknowledgement.
	Latency Times `json:"latency"`
	Reads   int64 `json:"reads"`
	// Linearized counts the operations that Porcupine put in order.
	Linearized int64 `json:"linearized"`
}

// Millis is a time in milliseconds. An infinite one is null in JSON.
type Millis float64

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// Times is a distribution in which whatever is unfinished is infinitely slow.
type Times struct {
	Count      int64  `json:"count"`
	Unfinished int64  `json:"unfinished"`
	P50        Millis `json:"p50_ms"`
	// P99 is the maximum when there are fewer than 1,000 samples.
	P99 Millis `json:"p99_ms"`
	Max Millis `json:"max_ms"`

	Finished history.Histogram `json:"-"`
}

const samplesForP99 = 1000

func (t *Times) add(d time.Duration, finished bool) {
	if finished {
		t.merge(nil).Add(d, 1)
	} else {
		t.Unfinished++
	}
}

func (t *Times) merge(more history.Histogram) history.Histogram {
	if t.Finished == nil {
		t.Finished = history.Histogram{}
	}
	t.Finished.Merge(more)
	return t.Finished
}

func (t *Times) close() {
	t.Count = t.Finished.Count() + t.Unfinished
	if t.Count == 0 {
		return
	}
	percentile := func(p int64) Millis {
		if d, ok := t.Finished.Nth((t.Count*p + 99) / 100); ok {
			return millis(d)
		}
		return Millis(math.Inf(1))
	}
	t.P50, t.P99, t.Max = percentile(50), percentile(99), percentile(100)
	if t.Count < samplesForP99 {
		t.P99 = t.Max
	}
}

// Stopped describes repairs whose clock stopped, by the time for which it ran.
type Stopped struct {
	Times
	// Wall has all the time that they took.
	Wall Times `json:"wall"`
}

func (s *Stopped) add(ran, wall time.Duration, finished bool) {
	s.Times.add(ran, finished)
	s.Wall.add(wall, finished)
}

func (s *Stopped) close() {
	s.Times.close()
	s.Wall.close()
}

// Label holds the figures of the steps that share a label.
type Label struct {
	Faults  int     `json:"faults"`
	Wall    Times   `json:"wall"`
	Repairs Times   `json:"repairs"`
	Stopped Stopped `json:"stopped"`
	Outages Times   `json:"outages"`
	// Slowdowns run from a fault that slows a primary until its shard's writes are quick again.
	Slowdowns Times `json:"slowdowns"`
	// Writes are those of a step that times them.
	Writes Times `json:"writes"`
	// RepairStages and OutageStages divide the repairs and outages that finished.
	RepairStages Stages `json:"repair_stages"`
	OutageStages Stages `json:"outage_stages"`
	// Acknowledged is the writes a second that were acknowledged in a measured span, which ran between from and until.
	Acknowledged float64 `json:"acknowledged_per_second"`
	from, until  time.Duration
	Use
}

// Judged is a bound and how the run stood against it.
type Judged struct {
	history.Bound
	Met bool `json:"met"`
	// Measured is null if the run has no such figure, or it is infinite.
	Measured *float64 `json:"measured"`
	// Limit is the bound in words, with Times worked in.
	Limit string `json:"limit"`
}

// Timeline is what a report draws. Each list keeps an even sample.
type Timeline struct {
	Length  time.Duration
	Rate    history.Series
	Faults  Spans
	Repairs Spans
	Outages Spans
	Terms   Spans
}

// Span is something that happened between two times since the start.
type Span struct {
	From, To time.Duration
	Text     string
	Bad      bool
}

// Spans is a bounded, even sample of spans.
type Spans struct {
	Sample []Span
	Total  int
	thin   uint
}

const maxSpans = 1000

func (s *Spans) add(span Span) {
	if s.Total++; (s.Total-1)%(1<<s.thin) != 0 {
		return
	}
	if s.Sample = append(s.Sample, span); len(s.Sample) > maxSpans {
		for i := 0; i < len(s.Sample); i += 2 {
			s.Sample[i/2] = s.Sample[i]
		}
		s.Sample, s.thin = s.Sample[:(len(s.Sample)+1)/2], s.thin+1
	}
}

// entry returns a map's value for a key, adding a zero one if there is none.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
