package gateway

import (
	"fmt"
	"sync"
	"time"

	"cellmend/internal/postgres/pgwire"
)

const (
	// One shard's waiting clients may take 1/waitingShare of the places, besides those that its own sessions have just given up.
	// So its outage shuts no other's clients out, and its own can all come back.
	waitingShare = 4
	// vacatedFor is how long a shard can claim such a place.
	vacatedFor = time.Minute
	// A shard is amid a storm of logins for stormLasts after stormSize of them have waited at once.
	// One that goes on for longer than longestStorm is the shard's ordinary load.
	stormSize, stormLasts, longestStorm = 8, time.Second, 30 * time.Second
	// Warm links may take 1/warmShare of the descriptors. They only save time, and there are several for each set of startup options.
	warmShare = 4
)

// places counts a gateway's sessions against its limits. It is safe for concurrent use.
type places struct {
	// most is the limit on sessions, and files that on their descriptors.
	most, files int

	mu sync.Mutex
	// pooled counts those of the sessions that have no connection of their own to a replica.
	sessions, pooled int
	// links counts the descriptors that pooled sessions share, of which some are warm.
	links, warm int
	// draining refuses new sessions.
	draining bool
	// waiting counts, by shard, the sessions that have no replica yet.
	waiting map[string]int
	vacated map[string]vacancies
	storms  map[string]storm
}

// storm has when a replica took the first and the last login of a shard's latest.
type storm struct{ first, last time.Time }

func (s storm) over() bool { return time.Since(s.last) >= stormLasts }

// vacancies are the places that a shard's sessions have left since some time, less those that it has filled again.
type vacancies struct {
	count int
	since time.Time
}

func newPlaces(most, files int) *places {
	return &places{most: most, files: files, waiting: map[string]int{}, vacated: map[string]vacancies{}, storms: map[string]storm{}}
}

// limit is how many sessions there may be now. One that is not pooled has two descriptors. The caller holds mu.
func (p *places) limit() int { return min(p.most, (p.files-p.links+p.pooled)/2) }

// enter counts a session, as one that waits for its shard until placed is called.
func (p *places) enter(shard string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.draining {
		return refusal{pgwire.CannotConnectNow, "this gateway is stopping"}
	}
	if p.sessions >= p.limit() {
		return refusal{pgwire.TooManyConnections, fmt.Sprintf("this gateway has its limit of %d sessions", p.limit())}
	}
	if n := p.waiting[shard]; n >= max(p.limit()/waitingShare, 1)+p.vacanciesOf(shard).count {
		return refusal{pgwire.TooManyConnections, fmt.Sprintf("%d clients of this gateway already wait for shard %s", n, shard)}
	}
	p.sessions++
	p.waiting[shard]++
	return nil
}

func (p *places) vacanciesOf(shard string) vacancies {
	if v := p.vacated[shard]; v.count > 0 && time.Since(v.since) < vacatedFor {
		return v
	}
	return vacancies{}
}

// placed ends a session's wait, and is told whether a replica took it.
func (p *places) placed(shard string, taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if taken && p.waiting[shard] >= stormSize {
		s := p.storms[shard]
		if s.over() {
			s.first = time.Now()
		}
		p.storms[shard] = storm{s.first, time.Now()}
	}
	if p.waiting[shard]--; p.waiting[shard] == 0 {
		delete(p.waiting, shard)
	}
	if v := p.vacanciesOf(shard); taken {
		p.vacated[shard] = vacancies{max(v.count-1, 0), v.since}
	}
}

func (p *places) inStorm(shard string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.storms[shard]
	return !s.over() && time.Since(s.first) < longestStorm
}

// pool notes that a session has given up its connection to a replica.
func (p *places) pool() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pooled++
}

// takeFile reports whether there is a descriptor for one more link. One that is needed is had even if a stranger then goes without.
func (p *places) takeFile(needed bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	// The sessions may have taken all their share, so links always get a little besides.
	const leastLinks = 16
	if !needed && p.filesInUse() >= p.files && p.links-p.warm >= p.files/leastLinks {
		return false
	}
	p.links++
	return true
}

func (p *places) returnFile() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links--
}

// takeWarmFile is takeFile for a warm link.
func (p *places) takeWarmFile() (giveBack func(), taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.warm >= p.files/warmShare || p.filesInUse() >= p.files {
		return nil, false
	}
	p.links, p.warm = p.links+1, p.warm+1
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.links, p.warm = p.links-1, p.warm-1
	}, true
}

// filesInUse is for a caller that holds mu.
func (p *places) filesInUse() int { return 2*p.sessions - p.pooled + p.links }

// leave ends a session, and is told whether a replica had taken it, and whether it was pooled.
func (p *places) leave(shard string, taken, pooled bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sessions--; pooled {
		p.pooled--
	}
	if taken {
		p.vacated[shard] = vacancies{p.vacanciesOf(shard).count + 1, time.Now()}
	}
}

func (p *places) drain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.draining = true
}

// counts is the gateway at one instant.
type counts struct {
	sessions, waiting, pooled, links, limit int
	draining                                bool
}

func (p *places) count() counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := counts{sessions: p.sessions, pooled: p.pooled, links: p.links, limit: p.limit(), draining: p.draining}
	for _, n := range p.waiting {
		c.waiting += n
	}
	return c
}
