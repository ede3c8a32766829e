package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No process's clock counts kernel workers, or interrupts on a core that is idle, and
// /proc/stat may call the latter idle time. So every core's kernel stack is sampled.
const (
	// period is no multiple of the kernel's tick, so the samples do not move in step with it.
	period = 1_993 * time.Microsecond
	// ringBytes hold about a minute of one core's samples.
	ringBytes = 8 << 20
)

// sampled is the time that no process of the fleet is charged for.
type sampled struct {
	// kernel is kernel threads, and idle cores' interrupts and wake-ups, on the fleet's cores.
	kernel time.Duration
	// disk is the disk's interrupts and workers on all other cores. It includes other programs' use of the disk.
	disk time.Duration
	// strangers is other programs on the fleet's cores, which is not counted.
	strangers time.Duration
}

type sampler struct {
	events []int
	rings  [][]byte
}

func startSampling() (*sampler, error) {
	s := new(sampler)
	attr := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_CPU_CLOCK, Sample: uint64(period), Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})),
		Sample_type: unix.PERF_SAMPLE_IP | unix.PERF_SAMPLE_TID | unix.PERF_SAMPLE_CALLCHAIN, Bits: unix.PerfBitExcludeCallchainUser | unix.PerfBitDisabled,
	}
	for core := 0; ; core++ {
		event, err := unix.PerfEventOpen(&attr, -1, core, -1, unix.PERF_FLAG_FD_CLOEXEC)
		if core > 0 && (errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENODEV)) {
			break // There are no more cores.
		}
		if err != nil {
			return nil, fmt.Errorf("sampling the kernel, which needs root: %w", err)
		}
		ring, err := unix.Mmap(event, 0, os.Getpagesize()+ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return nil, err
		}
		s.events, s.rings = append(s.events, event), append(s.rings, ring)
	}
	s.order(unix.PERF_EVENT_IOC_ENABLE)
	return s, nil
}

func (s *sampler) order(request uint) {
	for _, event := range s.events {
		_ = unix.IoctlSetInt(event, request, 0) // It fails only for a closed event.
	}
}

// stop sorts the samples. It leaves out the known processes, which have clocks of their own.
func (s *sampler) stop(fleetCores, known []int) (total sampled) {
	s.order(unix.PERF_EVENT_IOC_DISABLE)
	names, le := readSymbols(), binary.NativeEndian
	for core, ring := range s.rings {
		head := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])).Data_head
		for record := ring[os.Getpagesize():][:head]; len(record) > 0; record = record[le.Uint16(record[6:]):] {
			if le.Uint32(record) != unix.PERF_RECORD_SAMPLE {
				continue
			}
			at, pid, stack := le.Uint64(record[8:]), int(le.Uint32(record[16:])), record[32:][:8*le.Uint64(record[24:])]
			switch {
			case slices.Contains(known, pid):
			case !slices.Contains(fleetCores, core):
				if names.servesDisk(stack) {
					total.disk += period
				}
			case pid == 0 && strings.Contains(names.at(at), "halt"), pid == 0 && strings.Contains(names.at(at), "intel_idle"):
			case pid == 0 || isKernelThread(pid):
				total.kernel += period
			default:
				total.strangers += period
			}
		}
		_, _ = unix.Munmap(ring), unix.Close(s.events[core])
	}
	return total
}

func isKernelThread(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // One that has ended is taken for a stranger.
	return strings.Contains(string(status), "\nPPid:\t2\n")
}

type symbol struct {
	address uint64
	name    string
}

// symbols are the kernel's, by address.
type symbols []symbol

func readSymbols() (all symbols) {
	text, _ := os.ReadFile("/proc/kallsyms") // With none, no sample counts as the disk's.
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		address, _ := strconv.ParseUint(words[0], 16, 64)
		all = append(all, symbol{address, words[2]})
	}
	sort.Slice(all, func(i, j int) bool { return all[i].address < all[j].address })
	return all
}

func (all symbols) at(address uint64) string {
	if after := sort.Search(len(all), func(i int) bool { return all[i].address > address }); after > 0 {
		return all[after-1].name
	}
	return ""
}

// servesDisk reports whether a stack is in a device's interrupt, or in a worker of the block layer or the file system.
func (all symbols) servesDisk(stack []byte) bool {
	for frame := range slices.Chunk(stack, 8) {
		switch all.at(binary.NativeEndian.Uint64(frame)) {
		case "asm_common_interrupt", "blk_done_softirq", "blk_mq_run_work_fn", "blk_mq_requeue_work",
			"iomap_dio_complete_work", "aio_fsync_work", "wb_workfn", "ext4_end_io_rsv_work", "kjournald2":
			return true
		}
	}
	return false
}
