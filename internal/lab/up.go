package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"cellmend/internal/config"
)

// Options say what lab to start, and where.
type Options struct {
	// Dir gets the logs, and unless Prepared is set the configuration.
	Dir string
	// DataDir gets the stores' and hosts' data. The default is Dir/data.
	DataDir  string
	Topology Topology
	// Isolated gives the lab a network of its own, which can be partitioned.
	// To reach it, the caller must have called Isolate.
	Isolated bool
	// Detach lets the lab outlive its caller, once it is up.
	Detach bool
	// Programs is the directory of cellmend and the engines. The default is this program's.
	Programs string
	// From, if set, is a directory of older programs, which each part runs until it is upgraded.
	From string
	// MadeBy, if set, is a directory of still older programs. They make the fleet, which is rolled to From's before the lab is up.
	MadeBy string
	// Prepared is a directory that Prepare wrote, used in place of Topology.
	// Only the share of the machine with index Machine is started. If DataDir
	// holds that share from an earlier run, it is restarted, with no wait.
	Prepared string
	Machine  int
	// SparedCores is how many of the caller's processors the lab leaves to it.
	SparedCores int
	// Progress, if set, is told of each stage.
	Progress func(string) `json:"-"`
}

// notice is a line of the supervisor's report on its start.
type notice struct {
	Progress string
	Error    string
	Ready    bool
}

// Up starts a lab, and returns once every shard takes writes and every follower
// streams. If it fails, or ctx ends first, no process is left.
func Up(ctx context.Context, options Options) (*Lab, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	lifeline, report, err := startSupervisor(options)
	if err != nil {
		return nil, err
	}
	defer report.Close()
	// A supervisor that is told to stop cleans up, then closes its report.
	stop := context.AfterFunc(ctx, func() { lifeline.Close() })
	err = awaitReady(json.NewDecoder(report), options)
	if !stop() {
		err = ctx.Err()
	}
	var l *Lab
	if err == nil {
		l, err = Attach(options.Dir)
	}
	if err == nil && options.Detach {
		_, err = lifeline.Write([]byte{0})
	}
	if err != nil {
		lifeline.Close()
		return nil, errors.Join(err, ignoring(Down(options.Dir), ErrNotRunning))
	}
	l.lifeline = lifeline
	return l, nil
}

func ignoring(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

func awaitReady(report *json.Decoder, options Options) error {
	for {
		var n notice
		switch err := report.Decode(&n); {
		case err != nil:
			return fmt.Errorf("the lab's supervisor ended early: see %s", logPath(options.Dir, "supervisor"))
		case n.Error != "":
			return errors.New(n.Error)
		case n.Ready:
			return nil
		case options.Progress != nil:
			options.Progress(n.Progress)
		}
	}
}

// complete fills in the defaults, checks everything, and only then makes the directory.
func (o *Options) complete() error {
	if o.Dir == "" {
		return errors.New("a lab needs a directory")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	o.Programs = cmp.Or(o.Programs, filepath.Dir(self))
	o.DataDir = cmp.Or(o.DataDir, filepath.Join(o.Dir, "data"))
	for _, path := range []*string{&o.Dir, &o.DataDir, &o.Programs, &o.From, &o.MadeBy, &o.Prepared} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	l, err := o.layout()
	if err != nil {
		return err
	}
	if err := o.checkFrom(l); err != nil {
		return err
	}
	needed := [][]string{l.config().Engines[l.Topology.Engine].Command, l.Topology.AgentCommand}
	for _, command := range needed {
		if len(command) > 0 {
			if _, err := o.find(command[0]); err != nil {
				return err
			}
		}
	}
	if l.Topology.Engine == MySQL {
		if err := checkMySQL(); err != nil {
			return err
		}
	}
	if o.Prepared == "" {
		entries, _ := os.ReadDir(o.DataDir) // a missing one is empty
		if len(entries) > 0 && o.DataDir != filepath.Join(o.Dir, "data") {
			return fmt.Errorf("%s is not empty: give the lab a new directory for its data", o.DataDir)
		}
		err = clearStopped(o.Dir)
	} else {
		err = sweepStopped(o.Dir)
	}
	if err != nil {
		return err
	}
	return os.MkdirAll(filepath.Join(o.Dir, "logs"), 0o755)
}

func (o *Options) layout() (*layout, error) {
	if o.Prepared == "" {
		return newLayout(o.Topology, nil, 0)
	}
	l, _, err := loadLayout(o.Prepared)
	if err == nil && (o.Machine < 0 || o.Machine >= len(l.Machines)) {
		err = fmt.Errorf("%s was prepared for %d machines, numbered from 0, so there is no machine %d", o.Prepared, len(l.Machines), o.Machine)
	}
	return l, err
}

// find looks for a program among the lab's own, then as every command does.
func (o *Options) find(name string) (string, error) {
	if path, err := exec.LookPath(filepath.Join(o.Programs, name)); err == nil {
		return path, nil
	}
	path, err := config.FindProgram(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path) // the lab's processes start in another directory
}

// sweepStopped fails if a lab runs in dir, and else ends what is left of the last one.
func sweepStopped(dir string) error {
	if l, err := Attach(dir); err == nil {
		l.Close()
		return fmt.Errorf("a lab is already running in %s: end it with `cellmend lab down --dir %[1]s`", dir)
	}
	return ignoring(Down(dir), ErrNotRunning)
}

// markerFile says that a directory's files of a lab's names are a lab's.
const markerFile = ".cellmend-lab"

// clearStopped removes an earlier lab's files from dir. It refuses to remove or
// overwrite files of the same names that no lab made.
func clearStopped(dir string) error {
	if err := sweepStopped(dir); err != nil {
		return err
	}
	_, err := os.Stat(filepath.Join(dir, markerFile))
	wasLab := err == nil
	for _, name := range []string{configFile, "certs", "password", "viewer-token", "data", "logs", runFile, layoutFile} {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if !wasLab {
			return fmt.Errorf("%s exists, and is not a lab's: choose another directory", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, markerFile), nil, 0o644)
}

func logPath(dir, name string) string { return filepath.Join(dir, "logs", name+".log") }

func openLog(dir, name string) (*os.File, error) {
	return os.OpenFile(logPath(dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// startSupervisor returns the supervisor's input, on which it has been sent its
// options, and its output.
func startSupervisor(options Options) (lifeline, report *os.File, err error) {
	log, err := openLog(options.Dir, "supervisor")
	if err != nil {
		return nil, nil, err
	}
	defer log.Close()
	input, lifeline, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer input.Close()
	report, output, err := os.Pipe()
	if err != nil {
		return nil, nil, errors.Join(err, lifeline.Close())
	}
	defer output.Close()

	cmd := exec.Command(filepath.Join(options.Programs, "cellmend"), "lab", "supervise")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = input, output, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	err = withoutCores(options.SparedCores, func() error {
		if options.Isolated && !inNamespace() {
			return startInNamespace(cmd)
		}
		return cmd.Start()
	})
	if err == nil {
		go func() { _ = cmd.Wait() }() // it reports its own errors
		err = json.NewEncoder(lifeline).Encode(options)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lifeline.Close(), report.Close())
	}
	return lifeline, report, nil
}
