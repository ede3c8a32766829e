package daemon

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/host/gauge"
	"cellmend/internal/node"
	"cellmend/internal/replica"
)

// gauged is the real gauge.Machine.
type gauged struct {
	*machine
	fs      disk.FS
	sharing Sharing
}

func (m gauged) Totals() (cpu.Totals, error) { return m.totals() }

// Capacity leaves the disk's figures at zero if its file system gives none.
func (m gauged) Capacity() *api.Capacity {
	var stat syscall.Statfs_t
	m.sched.Outside(func() { _ = syscall.Statfs(m.layout.Data, &stat) })
	return &api.Capacity{Processors: uint32(math.Ceil(processors())), DiskBytes: stat.Blocks * uint64(stat.Bsize), FreeBytes: stat.Bavail * uint64(stat.Bsize)}
}

// Processes reads the processor times of those that run replicas.
func (m gauged) Processes() (processes []gauge.Process) {
	ids, _ := m.layout.Names(m.fs) // With none listed, none is measured.
	m.sched.Outside(func() {
		sharing := map[int][]string{}
		for _, id := range ids {
			switch owner, _ := replica.Pid(m.layout.Dir(id)); {
			case owner <= 0:
			case node.ReadSeat(m.layout.WitnessPath(id)).In(owner):
				sharing[owner] = append(sharing[owner], id)
			default:
				processes = append(processes, gauge.Process{ID: owner, Replicas: map[string]time.Duration{id: cpu.UsedByFamily(owner)}})
			}
		}
		for owner, ids := range sharing {
			processes = append(processes, m.readNode(owner, ids))
		}
	})
	return processes
}

func (m gauged) NoteHot(ids []string) {
	if m.sharing.Guards < 2 {
		return
	}
	m.sched.Outside(func() {
		for _, id := range ids {
			node.NoteHot(m.layout.WitnessPath(id))
		}
	})
}

// readNode puts each of a node's children down to the replica in whose data it works, as both kinds of server do.
func (m gauged) readNode(pid int, ids []string) gauge.Process {
	shared, _ := cpu.Used(pid)
	process := gauge.Process{ID: pid, Shared: shared, MayBeLeft: m.sharing.Addr == "", Replicas: map[string]time.Duration{}}
	dirs := make([]string, len(ids))
	for i, id := range ids {
		dirs[i], _ = filepath.EvalSymlinks(m.layout.DataDir(id)) // A replica that has none has no server.
		process.Replicas[id] = 0
	}
	for _, child := range cpu.Children(pid) {
		at := cpu.WorkingDirectory(child) + "/"
		if i := slices.IndexFunc(dirs, func(dir string) bool { return dir != "" && strings.HasPrefix(at, dir+"/") }); i >= 0 {
			process.Replicas[ids[i]] += cpu.UsedByFamily(child)
		}
	}
	return process
}
