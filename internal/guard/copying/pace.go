package copying

import (
	"math"
	"time"
)

// bucket spaces work out to a rate.
type bucket struct {
	// rate is in bytes a second, or 0 for no limit.
	rate float64
	// free is when all that has been spent is paid for.
	free time.Time
}

// burst is how much unused time a bucket saves up, which makes up for timers that fire late.
const burst = 20 * time.Millisecond

// spend takes bytes, or gives them back if they are negative.
func (b *bucket) spend(now time.Time, bytes int) {
	if b.rate == 0 {
		return
	}
	if earliest := now.Add(-burst); b.free.Before(earliest) {
		b.free = earliest
	}
	b.free = b.free.Add(time.Duration(float64(bytes) / b.rate * float64(time.Second)))
}

// wait is how long it is until more may be spent.
func (b *bucket) wait(now time.Time) time.Duration {
	if b.rate == 0 {
		return 0
	}
	return max(b.free.Sub(now), 0)
}

// step is the most that should be spent at once.
func (b *bucket) step() float64 {
	if b.rate == 0 {
		return math.Inf(1)
	}
	return b.rate * burst.Seconds()
}

// strained reports whether a source's writes take much longer than before its copy.
func strained(now, usual time.Duration) bool { return now > usual+max(usual/2, time.Millisecond) }

const (
	yieldPeriod = 200 * time.Millisecond
	// A copy that yields keeps at least 1/deepestYield of its speed, and harmlessRate bytes a second. No
	// machine is strained by so little, and a small shard's repair stays well within its time.
	deepestYield, harmlessRate = 16, 32e6
	// recovery is how much quicker it gets in each period without strain. It is small, since each overshoot costs some commits.
	recovery = 1.06
	// If the strain outlasts blameless periods at that speed, the copy is not its cause, and goes on unhindered for excusedFor.
	blameless, excusedFor = 3, 10 * time.Second
)

// yielder slows a copy while its source is strained. It paces the bytes that the source reads, whether or not they are sent.
type yielder struct {
	bucket
	// unhindered is the rate before it began to yield, and atFloor counts the periods in a row at the least rate.
	unhindered   float64
	atFloor      int
	excusedUntil time.Time

	since                    time.Time
	bytes, answers, strained int
}

func (y *yielder) note(now time.Time, t trip) {
	if y.bytes, y.answers = y.bytes+t.covered, y.answers+1; t.strained {
		y.strained++
	}
	if elapsed := now.Sub(y.since); elapsed >= yieldPeriod {
		y.adjust(now, float64(y.bytes)/elapsed.Seconds(), 2*y.strained > y.answers && now.After(y.excusedUntil))
		y.since, y.bytes, y.answers, y.strained = now, 0, 0, 0
	}
}

func (y *yielder) adjust(now time.Time, measured float64, strained bool) {
	switch floor := max(y.unhindered/deepestYield, harmlessRate); {
	case !strained:
		if y.rate, y.atFloor = y.rate*recovery, 0; y.rate > y.unhindered {
			y.rate = 0
		}
	case y.rate == 0 && measured <= harmlessRate:
	case y.rate == 0:
		y.unhindered, y.rate = measured, max(measured/2, harmlessRate)
	case y.rate > floor:
		y.rate = max(y.rate/2, floor)
	case y.atFloor < blameless:
		y.atFloor++
	default:
		y.rate, y.atFloor, y.excusedUntil = 0, 0, now.Add(excusedFor)
	}
}

const (
	// compressPeriod is long enough for a window and TCP to have reached the link's speed.
	compressPeriod = 2 * time.Second
	// quickLink is the bytes a second above which compression would gain less than it takes from the source's processors.
	quickLink = 300e6
)

// compressor decides whether the link is what limits a copy.
type compressor struct {
	on bool
	// plainRate is how many bytes a second came in the last period without compression.
	plainRate float64

	since              time.Time
	differed           int
	took, onLink, held time.Duration
}

// note takes a trip of a copy that is limited to so many bytes a second, or not at all if that is 0.
func (c *compressor) note(now time.Time, t trip, limit float64) {
	c.differed, c.took, c.onLink, c.held = c.differed+t.differed, c.took+t.took, c.onLink+t.onLink, c.held+t.held
	elapsed := now.Sub(c.since)
	if elapsed < compressPeriod {
		return
	}
	switch rate := float64(c.differed) / elapsed.Seconds(); {
	case limit > 0 && limit < quickLink:
		c.on = true
	case !c.on:
		c.on, c.plainRate = 2*c.onLink > c.took && rate < quickLink, rate
	default:
		c.on = 2*c.held < c.took || rate > c.plainRate // else the source's processors are slower than the link
	}
	*c = compressor{on: c.on, plainRate: c.plainRate, since: now}
}
