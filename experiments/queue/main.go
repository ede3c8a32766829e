// Queue fills one disk with small synced overwrites, each writer in a file of its
// own as replicas are. For each way of writing it prints how many the disk
// takes, and how long one more writer waits, as a term change would.
//
//	experiments/run queue -dir /var/tmp
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	fileBytes = 64 << 10
	// realTime is the I/O priority that goes first. It needs CAP_SYS_NICE.
	realTime = 1 << 13
)

// way is how a file is opened and written.
type way struct {
	flags, bytes, priority int
}

// write overwrites a file's blocks in turn until the deadline, and reports how long each took.
func (w way) write(path string, deadline time.Time, took func(time.Duration)) error {
	runtime.LockOSThread() // a priority is a thread's, and this one ends with the goroutine
	if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, 1, 0, uintptr(w.priority)); errno != 0 {
		return errno
	}
	aligned, err := unix.Mmap(-1, 0, w.bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|w.flags, 0)
	for offset := 0; err == nil && time.Now().Before(deadline); offset += w.bytes {
		began := time.Now()
		if _, err = file.WriteAt(aligned, int64(offset%fileBytes)); err == nil && w.flags&unix.O_DSYNC == 0 {
			err = unix.Fdatasync(int(file.Fd()))
		}
		took(time.Since(began))
	}
	return errors.Join(err, file.Close(), unix.Munmap(aligned))
}

func trial(name string, paths []string, load, probe way, length time.Duration) error {
	var writers errgroup.Group
	var syncs atomic.Int64
	var waits []time.Duration
	deadline := time.Now().Add(length)
	writers.Go(func() error {
		return probe.write(paths[0], deadline, func(d time.Duration) { waits = append(waits, d) })
	})
	for _, path := range paths[1:] {
		writers.Go(func() error { return load.write(path, deadline, func(time.Duration) { syncs.Add(1) }) })
	}
	if err := writers.Wait(); err != nil || len(waits) == 0 {
		return fmt.Errorf("%s: the probe made %d writes: %w", name, len(waits), err)
	}
	slices.Sort(waits)
	fmt.Printf("%-28s %4d writers %6.0f syncs/s, probe's median %.1f ms\n", name, len(paths)-1, float64(syncs.Load())/length.Seconds(), waits[len(waits)/2].Seconds()*1e3)
	return nil
}

func run(parent string, writers int, length time.Duration) error {
	dir, err := os.MkdirTemp(parent, "queue")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var paths []string
	for i := range writers + 1 {
		// Each has neighbours, as a log does, since files made together share a block of inodes.
		own := filepath.Join(dir, strconv.Itoa(i))
		err := os.Mkdir(own, 0o700)
		for neighbour := range 15 {
			err = errors.Join(err, os.WriteFile(filepath.Join(own, strconv.Itoa(neighbour)), nil, 0o600))
		}
		paths = append(paths, filepath.Join(own, "log"))
		if err := errors.Join(err, os.WriteFile(paths[i], make([]byte, fileBytes), 0o600)); err != nil {
			return err
		}
	}
	unix.Sync()
	buffered, direct := way{bytes: 128}, way{flags: unix.O_DIRECT | unix.O_DSYNC, bytes: 512}
	first := func(w way) way { w.priority = realTime; return w }
	return errors.Join(
		trial("fdatasync", paths, buffered, buffered, length),
		trial("  probe real-time", paths, buffered, first(buffered), length),
		trial("  probe direct", paths, buffered, direct, length),
		trial("O_DIRECT|O_DSYNC", paths, direct, direct, length),
		trial("  probe real-time", paths, direct, first(direct), length),
	)
}

func main() {
	dir := flag.String("dir", os.TempDir(), "a directory on the disk to measure")
	writers := flag.Int("writers", 300, "how many write at once")
	length := flag.Duration("for", 2*time.Second, "how long each trial runs")
	flag.Parse()
	if err := run(*dir, *writers, *length); err != nil {
		log.Fatal(err)
	}
}
