package sched

import (
	"os"
	"time"
)

// BeatAfter returns the first beat of a period after an instant of real time. A process's periodic work that waits for beats
// wakes it once where the periods divide each other. Each process has a phase of its own, so a machine's do not wake together.
func BeatAfter(instant time.Time, period time.Duration) time.Time {
	return instant.Add(period - time.Duration((uint64(instant.UnixNano())+phase)%uint64(period)))
}

// phase spreads neighbouring process ids evenly, by the golden ratio.
var phase = uint64(os.Getpid()) * 0x9E3779B97F4A7C15 >> 2
