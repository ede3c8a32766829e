package onnode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"cellmend/deploy/kubernetes/complaint"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/sched"
)

const (
	// restartAfter is fixed, unlike a kubelet's back-off, which would keep a part down for up to five minutes.
	restartAfter = 200 * time.Millisecond
	// stopWithin is short, since every part can bear being killed.
	stopWithin = 4 * time.Second
)

// Supervisor runs one role's parts from the node's disk, and starts them again when they end or their programs change.
type Supervisor struct {
	Disk     Disk
	Role     parcel.Role
	Revision string
	// Witnesses is a folder in memory.
	Witnesses string

	mu       sync.Mutex
	report   parcel.Report
	delivery parcel.Delivery
}

// running is a loop that can be stopped.
type running struct {
	stop context.CancelFunc
	done sync.WaitGroup
}

func start(ctx context.Context, step func(context.Context)) *running {
	r := new(running)
	ctx, r.stop = context.WithCancel(ctx)
	r.done.Go(func() {
		for ok := true; ok; ok = sched.Rest(ctx, restartAfter) {
			step(ctx)
		}
	})
	return r
}

func (r *running) end() {
	r.stop()
	r.done.Wait()
}

// Run supervises until ctx ends, and serves its report on a listener.
func (s *Supervisor) Run(ctx context.Context, listener net.Listener) error {
	if s.Role == parcel.Host {
		if err := checkInMemory(s.Witnesses); err != nil {
			return err
		}
	}
	s.report.Revision = s.Revision
	server := &http.Server{Handler: s, ReadHeaderTimeout: time.Second, IdleTimeout: time.Minute}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // it ends when it is closed
	defer serving.Wait()
	defer server.Close()

	units := map[parcel.Unit]*running{}
	var said complaint.Last
	for ok := true; ok; ok = sched.Rest(ctx, lookEvery) {
		said.Log("waiting for the anchor's delivery", s.follow(ctx, units))
	}
	for _, unit := range units {
		unit.end()
	}
	if s.Role == parcel.Host {
		return s.stopReplicas(context.WithoutCancel(ctx))
	}
	return nil
}

// follow starts and stops units, if the delivery or the programs have changed.
func (s *Supervisor) follow(ctx context.Context, units map[parcel.Unit]*running) error {
	sealed, delivery, err := readDelivery(s.Disk.delivery(s.Role))
	programs, missing := os.ReadFile(s.Disk.stamp())
	if err := errors.Join(err, missing); err != nil {
		return err
	}
	before, _ := s.current()
	if before.Delivery == parcel.Digest(sealed) && before.Programs == string(programs) {
		return nil
	}
	wanted := map[parcel.Unit]func(context.Context){}
	if s.Role == parcel.Host {
		wanted[parcel.Unit{Kind: "host", Name: delivery.Address}] = (&host{Supervisor: s}).run
	} else if err := delivery.Files.Write(s.Disk.of(s.Role, "config")); err != nil {
		return err
	}
	for _, unit := range delivery.Units {
		args := []string{unit.Kind, "--config", s.Disk.of(s.Role, "config", "cellmend.yaml"), "--name", unit.Name}
		if unit.Data != "" {
			args = append(args, "--data-dir", s.Disk.of(s.Role, "stores", unit.Data))
		}
		wanted[unit] = func(ctx context.Context) { _ = s.runPart(ctx, args...) } // it has been logged
	}
	for unit, r := range units {
		if wanted[unit] == nil || before.Programs != string(programs) {
			r.end()
			delete(units, unit)
		}
	}
	s.change(func(r *parcel.Report) {
		r.Delivery, r.Programs, s.delivery = parcel.Digest(sealed), string(programs), delivery
		r.Fleet, r.Moves = delivery.Fleet, delivery.Moves
		r.Upgraded = r.Upgraded || before.Programs != "" && before.Programs != r.Programs
	})
	for unit, step := range wanted {
		if units[unit] == nil {
			units[unit] = start(ctx, step)
		}
	}
	return nil
}

func (s *Supervisor) current() (parcel.Report, parcel.Delivery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.report, s.delivery
}

func (s *Supervisor) change(edit func(*parcel.Report)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit(&s.report)
}

// ServeHTTP gives the report. At /ready it fails until the role has what it needs.
func (s *Supervisor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	report, _ := s.current()
	if r.URL.Path == "/ready" && (report.Delivery == "" || s.Role == parcel.Host && report.Host == "") {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(report) // the caller asks again
}

func (s *Supervisor) command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.Disk.program("cellmend"), args...)
	command.WaitDelay = stopWithin + time.Second
	command.Cancel = func() error {
		// A part that is still there by then logs its stacks as it ends.
		time.AfterFunc(stopWithin, func() { _ = command.Process.Signal(syscall.SIGQUIT) })
		return command.Process.Signal(syscall.SIGTERM)
	}
	return command
}

func (s *Supervisor) runPart(ctx context.Context, args ...string) error {
	command := s.command(ctx, args...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	err := command.Run()
	if ctx.Err() == nil {
		slog.Warn("a part has ended", "command", fmt.Sprint(args), "error", err)
	}
	return err
}
