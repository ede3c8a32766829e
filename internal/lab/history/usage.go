package history

import "time"

// Usage is what one machine did from a time until the event's. Only a drill that was asked for a timetable records it.
type Usage struct {
	From int64 `json:"from"`
	// Processors divides the time of all the machine's processors.
	Processors Processors `json:"processors"`
	// Counts are of the whole machine.
	Counts Counts `json:"counts"`
	// Kinds is by kind of process, such as "cellmend agent" or "postgres backend".
	Kinds map[string]Threads `json:"kinds"`
	// RoundTrips are to the next machine, and Syncs are of a page on the lab's disk.
	RoundTrips Histogram `json:"round_trips"`
	Syncs      Histogram `json:"syncs"`
}

// Processors is processor time in seconds, or in cores once it has been divided by a span.
type Processors struct {
	Computing  float64 `json:"computing"`
	Interrupts float64 `json:"interrupts"`
	// Disk is idle time in which a thread waited for a disk.
	Disk float64 `json:"disk"`
	Idle float64 `json:"idle"`
	// Stolen is what the hypervisor took.
	Stolen float64 `json:"stolen"`
}

// Add adds a multiple of other times.
func (p *Processors) Add(more Processors, weight float64) {
	p.Computing += more.Computing * weight
	p.Interrupts += more.Interrupts * weight
	p.Disk += more.Disk * weight
	p.Idle += more.Idle * weight
	p.Stolen += more.Stolen * weight
}

// All is the sum of the parts.
func (p Processors) All() float64 { return p.Computing + p.Interrupts + p.Disk + p.Idle + p.Stolen }

// Counts are numbers of events, or their rates once they have been divided by a span.
type Counts struct {
	Switches   float64 `json:"switches"`
	Forks      float64 `json:"forks"`
	Packets    float64 `json:"packets"`
	DiskWrites float64 `json:"disk_writes"`
	Flushes    float64 `json:"flushes"`
}

// Add adds a multiple of other counts.
func (c *Counts) Add(more Counts, weight float64) {
	c.Switches += more.Switches * weight
	c.Forks += more.Forks * weight
	c.Packets += more.Packets * weight
	c.DiskWrites += more.DiskWrites * weight
	c.Flushes += more.Flushes * weight
}

// Threads is the kernel's account of some threads. Its times are in seconds, or in cores once they have been divided by a span.
type Threads struct {
	// Running includes any time that the hypervisor took while a thread ran.
	Running float64 `json:"running"`
	// Queued is the time spent waiting for a processor.
	Queued float64 `json:"queued"`
	Wakes  float64 `json:"wakes"`
}

// Add adds a multiple of another account.
func (t *Threads) Add(more Threads, weight float64) {
	t.Running += more.Running * weight
	t.Queued += more.Queued * weight
	t.Wakes += more.Wakes * weight
}

// UsageEvery is the time between two Usage events of a machine that is not starved.
const UsageEvery = 2 * time.Second
