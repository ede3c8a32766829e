// Package memlimit works out how much memory a replica's data may take.
package memlimit

import (
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Least is the lowest limit. Less data than this is not what fills a machine.
const Least = 8 << 20

// Limit is the most memory that a replica's data may take.
type Limit struct {
	Bytes int64
	// Source says where it comes from, for a person. It has no figure that varies.
	Source string
	// Capacity is what the limit would be if nothing else took any memory, or 0 if that is not known.
	Capacity int64
}

// Parse returns the limit for a size that an operator wrote, or the default one for "".
func Parse(text string) (func(used int64) Limit, error) {
	if text == "" {
		return func(used int64) Limit { return Default(os.DirFS("/"), used) }, nil
	}
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes < Least || bytes > math.MaxInt64 {
		return nil, fmt.Errorf("%q is not a size of %s or more, such as 4GiB", text, size(Least))
	}
	fixed := Limit{int64(bytes), size(int64(bytes)) + " by --max-memory", int64(bytes)}
	return func(int64) Limit { return fixed }, nil
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// pool is memory that this process draws on, perhaps with others.
type pool struct {
	name       string
	size, free int64
}

// Default returns the limit for data that now takes used bytes, by the /proc and /sys under root.
//
// It is a third of the smallest pool, since a reseed holds the old and the new data
// at once. It is lower if the data would otherwise leave a pool with under a
// twentieth free, since many replicas share a machine.
func Default(root fs.FS, used int64) Limit {
	limit := Limit{Bytes: math.MaxInt64}
	for _, p := range pools(files{root}) {
		if p.size <= 0 {
			continue
		}
		if third := p.size / 3; third < limit.Bytes {
			limit.Bytes, limit.Source = third, "a third of "+p.name
		}
		limit.Capacity = min(cmp.Or(limit.Capacity, math.MaxInt64), max(p.size/3, Least))
		if rest := p.free - p.size/20; rest < limit.Bytes-used {
			limit.Bytes, limit.Source = used+rest, "what is left of "+p.name
		}
	}
	limit.Bytes = max(limit.Bytes, Least)
	return limit
}

func pools(f files) []pool {
	machine, status, limits := f.read("proc/meminfo"), f.read("proc/self/status"), f.read("proc/self/limits")
	total, data := number(machine, "MemTotal:")<<10, number(status, "VmData:")<<10
	dataLimit, spaceLimit := number(limits, "Max data size"), number(limits, "Max address space")
	// Go reserves much address space that it never uses.
	space := spaceLimit - (number(status, "VmSize:")<<10 - data)
	return append(controlGroups(f),
		pool{"the machine's " + size(total), total, number(machine, "MemAvailable:") << 10},
		pool{"the process's data limit of " + size(dataLimit), dataLimit, dataLimit - data},
		pool{"the process's address space of " + size(spaceLimit), space, space - data})
}

// controlGroups returns the process's group and those above it. Their cached files count as free.
func controlGroups(f files) (found []pool) {
	for line := range strings.Lines(f.read("proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(line, ":")
		limitFile, private, shared := "memory.max", "anon ", "shmem "
		if controller == "memory" { // version 1
			limitFile, private, shared = "memory.limit_in_bytes", "total_rss ", "total_shmem "
		} else if controller != "" {
			continue
		}
		for top := path.Join("sys/fs/cgroup", controller); ; group = path.Dir(group) {
			group = path.Join("/", group)
			if limit := number(f.read(path.Join(top, group, limitFile)), ""); limit > 0 && limit < math.MaxInt64/2 {
				stat := f.read(path.Join(top, group, "memory.stat"))
				found = append(found, pool{"the control group's " + size(limit), limit, limit - number(stat, private) - number(stat, shared)})
			}
			if group == "/" {
				break
			}
		}
	}
	return found
}

type files struct{ fs.FS }

func (f files) read(name string) string {
	content, _ := fs.ReadFile(f.FS, name) // a missing file sets no limit
	return string(content)
}

// number returns the number after the label that begins a line, or 0 if there is none, as for "max" or "unlimited".
func number(text, label string) int64 {
	for line := range strings.Lines(text) {
		if rest, ok := strings.CutPrefix(line, label); ok {
			word, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			n, _ := strconv.ParseInt(word, 10, 64)
			return n
		}
	}
	return 0
}
