package cpu

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Totals are a kernel's running totals for the processors that one process may run on.
type Totals struct {
	// All is those processors' whole time. Idle is the part in which they had nothing to run, and Stolen the part
	// in which they had, and a hypervisor ran something else.
	All, Idle, Stolen time.Duration
	// ProcessorPressure and DiskPressure are the times for which some task waited for a processor, and for a disk.
	// The kernel counts those only for the whole machine, so they are zero for a process that is confined to a part of it.
	ProcessorPressure, DiskPressure time.Duration
}

// TotalsFor reads the totals for a process, which is this one if pid is 0. It reads three small files, and no disk.
func TotalsFor(pid int) (Totals, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &allowed); err != nil {
		return Totals{}, err
	}
	return readTotals(procfs.DefaultMountPoint, &allowed)
}

func readTotals(proc string, allowed *unix.CPUSet) (totals Totals, err error) {
	fs, err := procfs.NewFS(proc)
	if err != nil {
		return totals, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return totals, err
	}
	whole := true
	for number, c := range stat.CPU {
		if !allowed.IsSet(int(number)) {
			whole = false
			continue
		}
		totals.All += seconds(c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Idle + c.Iowait + c.Steal)
		totals.Idle += seconds(c.Idle + c.Iowait)
		totals.Stolen += seconds(c.Steal)
	}
	if whole {
		totals.ProcessorPressure, totals.DiskPressure = pressure(fs, "cpu"), pressure(fs, "io")
	}
	return totals, nil
}

func seconds(s float64) time.Duration {
	return time.Duration(s * float64(time.Second)).Round(time.Millisecond)
}

// pressure is zero on a kernel that does not count it.
func pressure(fs procfs.FS, resource string) time.Duration {
	stats, err := fs.PSIStatsForResource(resource)
	if err != nil || stats.Some == nil {
		return 0
	}
	return time.Duration(stats.Some.Total) * time.Microsecond
}
