package sched

import "time"

// SweepTimers keeps timers that have been stopped from waking the process.
//
// The runtime leaves such a timer in its heap, and sleeps only until it would have been
// due. Most of a replica's timers are stopped, by the answer that they wait for. The
// runtime drops them when it adds a new one.
func SweepTimers() { time.AfterFunc(Forever, func() {}).Stop() }
