package onnode

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"cellmend/deploy/kubernetes/complaint"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
)

// checkInMemory refuses witnesses that would outlast a reboot. They would come back with an older copy of the disk, and vouch for it.
func checkInMemory(dir string) error {
	var mount unix.Statfs_t
	if err := unix.Statfs(dir, &mount); err != nil {
		return fmt.Errorf("the witnesses' folder %q: %w", dir, err)
	}
	if mount.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s would outlast a reboot, so it can't hold witnesses: mount an emptyDir with `medium: Memory` there", dir)
	}
	return nil
}

// host joins the fleet and runs the node's host.
type host struct {
	*Supervisor
	// name is empty until `cellmend join` has confirmed it.
	name string
	said complaint.Last
}

func (h *host) run(ctx context.Context) {
	_, delivery := h.current()
	// A host never changes its address, so a node with a new one joins afresh.
	dir := h.Disk.of(parcel.Host, "config-"+delivery.Address)
	if h.name == "" {
		err := h.join(ctx, dir, delivery)
		if h.said.Log("this node is no host yet", err); err != nil {
			sched.Rest(ctx, restartAfter)
			return
		}
	}
	err := h.runPart(ctx, "host", "--config", filepath.Join(dir, "cellmend.yaml"), "--name", h.name,
		"--data-dir", h.Disk.of(parcel.Host, "data", h.name), "--witness-dir", filepath.Join(h.Witnesses, h.name))
	// A host that gives up may have been retired, which the next join finds out. One that has crashed is started at once.
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		h.name = ""
	}
}

// join runs the delivered program, since this pod's own may be too old to read the fleet's files.
func (h *host) join(ctx context.Context, dir string, d parcel.Delivery) error {
	// Services take their node ports from 30000 up.
	const ports = "7500-29999"
	args := []string{"join", "--json", "--dir", dir, "--cell", d.Cell, "--address", d.Address, "--ports", ports, "--timeout", "5s"}
	command := h.command(ctx, append(args, d.Agents...)...)
	var said bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "CELLMEND_JOIN_TOKEN="+d.Token), &said
	answer, err := command.Output()
	var joined struct{ Name string }
	if err == nil {
		err = json.Unmarshal(answer, &joined)
	} else if err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(said.Bytes())); strings.Contains(said.String(), pki.ErrRetired.Error()) {
		slog.Warn("this node's host has been retired, so it will join as a new one. The old one's data stays on its disk")
		err = errors.Join(err, h.stopReplicas(ctx), os.RemoveAll(dir))
	}
	_, unjoined := os.Stat(filepath.Join(dir, "cellmend.yaml"))
	h.name = joined.Name
	h.change(func(r *parcel.Report) { r.Host, r.NeedsToken = joined.Name, errors.Is(unjoined, fs.ErrNotExist) })
	return err
}

// stopReplicas gives the replicas a clean stop, which the container's end would not.
func (s *Supervisor) stopReplicas(ctx context.Context) error {
	dirs, err := filepath.Glob(s.Disk.of(parcel.Host, "data", "*"))
	for _, dir := range dirs {
		if said, failed := s.command(ctx, "host", "stop-replicas", "--data-dir", dir).CombinedOutput(); failed != nil {
			err = errors.Join(err, fmt.Errorf("%w: %s", failed, said))
		}
	}
	return err
}
