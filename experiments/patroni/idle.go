package main

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// idleFor is a whole number of Patroni's loops, at either setting.
const idleRest, idleFor = 5 * time.Second, 10 * time.Second

// userHz is the rate of the ticks in /proc, on every Linux.
const userHz = 100

// idleCost gives what a node takes with no client: its server, and the controller's process beside it.
// Stores are left out, and so are cellmend's hosts and agents, since a fleet shares them.
func idleCost(clusters []cluster) string {
	time.Sleep(idleRest)
	began, before := time.Now(), usageOf(clusters)
	time.Sleep(idleFor)
	took, after := time.Since(began), usageOf(clusters)
	return fmt.Sprintf("%.1f; %.0f", 1000*(after.seconds-before.seconds)/took.Seconds()/after.nodes, after.bytes/1e6/after.nodes)
}

// usage is a sum over nodes: CPU time with that of reaped children, and proportional memory.
type usage struct{ nodes, seconds, bytes float64 }

func usageOf(clusters []cluster) (u usage) {
	for _, c := range clusters {
		for node := range c.addrs() {
			u.nodes++
			for _, pid := range c.processes(node) {
				u.add(pid)
			}
		}
	}
	return u
}

// add counts nothing for a process that has just ended, since its parent then has its time.
func (u *usage) add(pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		u.seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/userHz
	}
	if memory, err := process.ProcSMapsRollup(); err == nil {
		u.bytes += float64(memory.Pss)
	}
}
