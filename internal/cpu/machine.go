package cpu

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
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

// readTotals parses only the lines that it needs. The library parses all of the file by fmt's scanner, which took a third of an idle host's time.
func readTotals(proc string, allowed *unix.CPUSet) (totals Totals, err error) {
	const idle, iowait, steal, tick = 3, 4, 7, time.Second / 100
	stat, err := os.ReadFile(filepath.Join(proc, "stat"))
	if err != nil {
		return totals, err
	}
	whole := true
	for line := range bytes.Lines(stat) {
		name, counts, _ := bytes.Cut(line, []byte(" "))
		digits, isProcessor := bytes.CutPrefix(name, []byte("cpu"))
		if !isProcessor || len(digits) == 0 {
			continue
		}
		number, err := strconv.Atoi(string(digits))
		if err != nil {
			return Totals{}, fmt.Errorf("%s/stat: %w", proc, err)
		}
		if !allowed.IsSet(number) {
			whole = false
			continue
		}
		// The later columns are guests' time, which the first two include.
		var times [steal + 1]time.Duration
		for column := range times {
			digits, counts, _ = bytes.Cut(bytes.TrimSpace(counts), []byte(" "))
			ticks, err := strconv.ParseInt(string(digits), 10, 64)
			if err != nil {
				return Totals{}, fmt.Errorf("%s/stat: %w", proc, err)
			}
			times[column] = time.Duration(ticks) * tick
			totals.All += times[column]
		}
		totals.Idle += times[idle] + times[iowait]
		totals.Stolen += times[steal]
	}
	if whole {
		totals.ProcessorPressure, totals.DiskPressure = pressure(proc, "cpu"), pressure(proc, "io")
	}
	return totals, nil
}

// pressure is zero on a kernel that does not count it.
func pressure(proc, resource string) time.Duration {
	text, _ := os.ReadFile(filepath.Join(proc, "pressure", resource))
	some, _, _ := bytes.Cut(text, []byte("\n"))
	_, total, _ := bytes.Cut(some, []byte("total="))
	micros, _ := strconv.ParseInt(string(total), 10, 64)
	return time.Duration(micros) * time.Microsecond
}
