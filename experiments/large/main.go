// Command large times one large simdb shard on a lab of real processes: its memory,
// its snapshots and its repairs, beside a steady stream of small writes.
//
//	make build && experiments/run large -dir /var/tmp/large
//
// With -programs it times another build. It ends by comparing the replicas' data.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"

	"cellmend/client"
	"cellmend/internal/lab"
)

const (
	patience = 5 * time.Minute
	poll     = 20 * time.Millisecond
)

// shard is the lab's only one.
type shard struct {
	*lab.Lab
	probe            *lab.Probe
	client           *client.Client
	steady           *steady
	keys, valueBytes int
	// emptied counts the disks emptied, so that the followers take turns.
	emptied int
}

func main() {
	var options lab.Options
	var s shard
	flag.StringVar(&options.Dir, "dir", "", "the lab's `directory`, which needs 12 times the data")
	flag.StringVar(&options.Programs, "programs", "bin", "the `directory` of cellmend and simdb")
	flag.StringVar(&options.From, "from", "", "a `directory` of older programs to start on, for the step upgrade")
	flag.IntVar(&s.keys, "keys", 20_000_000, "the number of keys, each of 9 bytes")
	flag.IntVar(&s.valueBytes, "value", 45, "the length of a value")
	steps := flag.String("steps", "fill,calm,snapshot,kill,empty,primary", "what to do, in order; there are also delete and upgrade")
	flag.Parse()
	log.SetFlags(0)
	if err := s.run(options, strings.Split(*steps, ",")); err != nil {
		log.Fatal(err)
	}
}

func (s *shard) run(options lab.Options, steps []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if options.Topology, err = lab.Uniform(3, 1, 3); err != nil {
		return err
	}
	if s.Lab, err = lab.Up(ctx, options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Down()) }()
	if s.probe, err = s.Probe(); err != nil {
		return err
	}
	clientOptions, err := client.LoadOptions(s.ConfigPath(), "a")
	if err != nil {
		return err
	}
	clientOptions.Timeout = patience
	if s.client, err = client.New(ctx, clientOptions); err != nil {
		return err
	}
	defer s.client.Close()
	s.steady = startSteady(ctx, s.client)
	for _, name := range append([]string{"idle"}, steps...) {
		if err := s.step(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	s.steady.stop()
	return lab.Retry(ctx, time.Minute, time.Second, func() error { return s.compare(ctx) })
}

// step prints a line: how long it took, the steady writes meanwhile, and each replica's memory.
func (s *shard) step(ctx context.Context, name string) error {
	replicas, err := s.Processes(ctx, "fleet/primary")
	followers, followersErr := s.Processes(ctx, "fleet/follower")
	if err = errors.Join(err, followersErr); err != nil || len(replicas) != 1 || len(followers) != 2 {
		return errors.Join(err, errors.New("the shard is not whole"))
	}
	primary, follower, note := replicas[0], followers[0], ""
	for _, p := range append(replicas, followers...) {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.PID), []byte("5"), 0) // or else the peak is that of all steps
	}
	began, cpu := time.Now(), cpuOf(primary)
	switch name {
	case "idle":
	case "calm":
		time.Sleep(5 * time.Second)
	case "fill", "delete":
		op := map[string]client.Op{"fill": client.Set, "delete": client.Del}[name]
		err = s.write(ctx, op, func(n int) bool { return n < s.keys })
		note = fmt.Sprintf("primary's CPU %.2f µs a write", (cpuOf(primary)-cpu)*1e6/float64(s.keys))
	case "snapshot":
		err = s.overwriteUntilSnapshot(ctx, primary)
		began = time.Now().Add(-5 * poll)
		for err == nil && slices.ContainsFunc(append(replicas, followers...), snapshotting) {
			time.Sleep(poll)
		}
		time.Sleep(2 * time.Second) // the log is trimmed after it
	case "kill":
		// At the start of a snapshot the log to replay is at its longest.
		if err = s.overwriteUntilSnapshot(ctx, follower); err == nil {
			began = time.Now()
			err = s.repair(ctx, lab.Kill, follower)
		}
	case "empty":
		err = s.repair(ctx, lab.DiskEmpty, followers[s.emptied%2])
		s.emptied++
		// The loss of any follower, however small, delays writes until the other takes its place.
		note = "from 0.2 s on: " + s.steady.between(began.Add(10*poll), time.Now())
	case "primary":
		err = s.repair(ctx, lab.Kill, primary)
	case "upgrade":
		if _, err = s.Inject(ctx, lab.Fault{Action: lab.Upgrade, Targets: []string{follower.Host}}); err == nil {
			err = s.repair(ctx, lab.Kill, follower)
		}
	default:
		err = errors.New("there is no such step")
	}
	if err != nil {
		return err
	}
	ended := time.Now()
	time.Sleep(500 * time.Millisecond)      // for the last answers
	load, _ := os.ReadFile("/proc/loadavg") // it is only shown
	fmt.Printf("%-8s %6.1f s | %s | %s | load %.5s | %s\n", name, ended.Sub(began).Seconds(), s.steady.between(began, ended), s.memory(ctx), load, note)
	return nil
}

func snapshotting(p lab.Process) bool {
	drafts, _ := filepath.Glob(filepath.Join(p.DataDir, "data-*", "snapshot.new")) // the pattern is sound
	return len(drafts) > 0
}

func (s *shard) overwriteUntilSnapshot(ctx context.Context, p lab.Process) error {
	for snapshotting(p) {
		time.Sleep(poll)
	}
	looked := time.Now()
	return s.write(ctx, client.Set, func(int) bool {
		if time.Since(looked) < poll/4 {
			return true
		}
		looked = time.Now()
		return !snapshotting(p)
	})
}

// repair returns once a replica is healthy after a fault, and has applied a write that came after it.
func (s *shard) repair(ctx context.Context, action lab.Action, p lab.Process) error {
	before, err := s.probe.Status(ctx, p)
	if err != nil {
		return err
	}
	if _, err := s.Inject(ctx, lab.Fault{Action: action, Targets: []string{p.Name}}); err != nil {
		return err
	}
	mark := time.Now().String()
	if err := s.client.Set(ctx, "mark", mark); err != nil {
		return err
	}
	return lab.Retry(ctx, patience, 5*poll, func() error {
		status, err := s.probe.Status(ctx, p)
		if err != nil || status.GetBootId() == before.GetBootId() || !lab.Healthy(status) {
			return errors.Join(err, errors.New("it is not healthy"))
		}
		if got, err := s.probe.Do(ctx, p, "LOCALGET", "mark"); got != mark {
			return errors.Join(err, errors.New("it is behind"))
		}
		return nil
	})
}

func cpuOf(p lab.Process) float64 {
	process, _ := procfs.NewProc(p.PID) // a missing one shows as 0
	stat, _ := process.Stat()
	return stat.CPUTime()
}

func (s *shard) memory(ctx context.Context) string {
	replicas, _ := s.Processes(ctx, "replica") // a missing one shows as 0
	text := "memory now/peak"
	for _, p := range replicas {
		process, _ := procfs.NewProc(p.PID)
		status, _ := process.NewStatus()
		text += fmt.Sprintf(", %s/%s", humanize.IBytes(status.RssAnon), humanize.IBytes(max(status.VmHWM, status.VmRSS)-status.RssFile))
	}
	return text
}

func (s *shard) compare(ctx context.Context) error {
	replicas, err := s.Processes(ctx, "replica")
	var digests []string
	for _, p := range replicas {
		direct := redis.NewClient(&redis.Options{Addr: p.Addr, Password: s.Password(), ReadTimeout: patience})
		digest, digestErr := direct.Do(ctx, "LOCALDIGEST").Slice()
		digests, err = append(digests, fmt.Sprint(digest)), errors.Join(err, digestErr, direct.Close())
	}
	if err != nil || len(slices.Compact(slices.Clone(digests))) != 1 {
		return errors.Join(err, fmt.Errorf("the replicas differ: %v", digests))
	}
	fmt.Println("all replicas have the index, keys and hash", digests[0])
	return nil
}
