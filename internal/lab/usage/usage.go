// Package usage records where a machine's time goes, from the kernel's counts and from probes of its network and disk.
// A drill's timetable is made from that record.
package usage

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

// Options say what to probe.
type Options struct {
	// Dir is on the disk whose syncs are timed.
	Dir string
	// Echo is the UDP address at which this machine answers probes, and Peer is another machine's, or the same.
	Echo, Peer string
}

// Watch tells what the machine has done, once in each history.UsageEvery, until ctx ends.
func Watch(ctx context.Context, o Options, tell func(*history.Usage)) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	probes, err := startProbes(ctx, o)
	if err != nil {
		return err
	}
	defer probes.stop()
	threads := threadReader{proc: proc}
	threads.since()
	from := time.Now()
	processors, counts, err := readMachine(proc, disks)
	for going := true; going && err == nil; {
		going = sched.Rest(ctx, history.UsageEvery)
		usage := &history.Usage{From: from.UnixNano()}
		usage.Processors.Add(processors, -1)
		usage.Counts.Add(counts, -1)
		usage.Kinds, from = threads.since(), time.Now()
		if processors, counts, err = readMachine(proc, disks); err == nil {
			usage.Processors.Add(processors, 1)
			usage.Counts.Add(counts, 1)
			usage.RoundTrips, usage.Syncs = probes.roundTrips.take(), probes.syncs.take()
			tell(usage)
		}
	}
	return err
}

// readMachine returns the machine's totals since its boot.
func readMachine(proc procfs.FS, disks blockdevice.FS) (history.Processors, history.Counts, error) {
	stat, err := proc.Stat()
	if err != nil {
		return history.Processors{}, history.Counts{}, err
	}
	cpu := stat.CPUTotal
	processors := history.Processors{Computing: cpu.User + cpu.Nice + cpu.System, Interrupts: cpu.IRQ + cpu.SoftIRQ, Disk: cpu.Iowait, Idle: cpu.Idle, Stolen: cpu.Steal}
	links, err := proc.NetDev()
	if err != nil {
		return processors, history.Counts{}, err
	}
	counts := history.Counts{Switches: float64(stat.ContextSwitches), Forks: float64(stat.ProcessCreated), Packets: float64(links.Total().TxPackets)}
	devices, err := disks.ProcDiskstats()
	for _, d := range devices {
		// A partition's or a loop device's writes are counted again at the disk below it, which alone has a device.
		if _, missing := os.Stat("/sys/block/" + d.DeviceName + "/device"); missing == nil {
			counts.DiskWrites += float64(d.WriteIOs)
			counts.Flushes += float64(d.FlushRequestsCompleted)
		}
	}
	return processors, counts, err
}
