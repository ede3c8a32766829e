package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// heading names the columns. Those from total to strangers are microseconds of CPU for each write,
// or for each second of one replica if there are no writes. The total is the sum of the next four.
const heading = "writes/s failed  p50 ms  p99 ms |   total replicas  others  kernel    disk | clients strangers | switches requests  cores  MB each"

// meter counts what a fleet uses.
type meter struct {
	cores cores
	// others are the hosts, agents, stores and gateways.
	replicas, others []int
}

// usage is what was used during one measurement.
type usage struct {
	sampled
	wall                      time.Duration
	replicas, others, clients time.Duration
	// switches counts the times that a replica's thread was given a processor, and
	// requests the writes and flushes that the machine's disks completed.
	switches, requests int64
	// anonymous is the replicas' memory at the end, in bytes.
	anonymous int64
}

func (m meter) during(work func()) (usage, error) {
	switchesBefore := switches(m.replicas)
	s, err := startSampling()
	if err != nil {
		return usage{}, err
	}
	began, replicas, others, clients, requests := time.Now(), ran(m.replicas...), ran(m.others...), ran(os.Getpid()), diskRequests()
	work()
	u := usage{
		wall: time.Since(began), replicas: ran(m.replicas...) - replicas, others: ran(m.others...) - others,
		clients: ran(os.Getpid()) - clients, requests: diskRequests() - requests,
	}
	u.sampled = s.stop(m.cores.fleet, slices.Concat(m.replicas, m.others, []int{os.Getpid()}))
	u.switches = switches(m.replicas) - switchesBefore
	for _, pid := range m.replicas {
		const resident, shared = 1, 2
		statm := fmt.Sprintf("/proc/%d/statm", pid)
		u.anonymous += (field(statm, resident) - field(statm, shared)) * int64(os.Getpagesize())
	}
	return u, nil
}

func (u usage) row(writes outcome, replicas int) string {
	n := float64(len(writes.latencies))
	rate := n / u.wall.Seconds()
	if n == 0 {
		n = u.wall.Seconds() * float64(replicas)
	}
	each := func(d time.Duration) float64 { return float64(d.Microseconds()) / n }
	total := u.replicas + u.others + u.kernel + u.disk
	return fmt.Sprintf("%8.0f %6d %7.2f %7.2f | %7.1f %8.1f %7.1f %7.1f %7.1f | %7.1f %9.1f | %8.2f %8.2f %6.2f %8.2f",
		rate, writes.failed, writes.quantileMs(0.5), writes.quantileMs(0.99),
		each(total), each(u.replicas), each(u.others), each(u.kernel), each(u.disk), each(u.clients), each(u.strangers),
		float64(u.switches)/n, float64(u.requests)/n, total.Seconds()/u.wall.Seconds(), float64(u.anonymous)/1e6/float64(replicas))
}

// ran is the time that processes have run for so far, by their CPU clocks.
func ran(pids ...int) (sum time.Duration) {
	const schedClock = 2 // With a pid, this makes the clock that clock_getcpuclockid gives.
	for _, pid := range pids {
		var used unix.Timespec
		if unix.ClockGettime(int32(^pid<<3|schedClock), &used) == nil {
			sum += time.Duration(used.Nano())
		}
	}
	return sum
}

func switches(pids []int) (sum int64) {
	const timeSlices = 2
	for _, pid := range pids {
		sum += sumOfField(fmt.Sprintf("/proc/%d/task/*/schedstat", pid), timeSlices)
	}
	return sum
}

func diskRequests() int64 {
	const writes, flushes = 4, 15
	return sumOfField("/sys/block/*/stat", writes) + sumOfField("/sys/block/*/stat", flushes)
}

func sumOfField(pattern string, index int) (sum int64) {
	paths, _ := filepath.Glob(pattern) // The patterns are sound.
	for _, path := range paths {
		sum += field(path, index)
	}
	return sum
}

// field returns one of the numbers in a file of the kernel's, or 0 if it has none.
func field(path string, index int) (number int64) {
	text, _ := os.ReadFile(path)
	if words := strings.Fields(string(text)); index < len(words) {
		number, _ = strconv.ParseInt(words[index], 10, 64)
	}
	return number
}
