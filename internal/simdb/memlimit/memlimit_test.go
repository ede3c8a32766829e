package memlimit

import (
	"maps"
	"math"
	"os"
	"testing"
	"testing/fstest"
)

func TestTheDefaultComesFromTheTightestPool(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	machine := map[string]string{
		"proc/meminfo":     "MemTotal:       62914560 kB\nMemFree: 1 kB\nMemAvailable:   52428800 kB\n",
		"proc/self/status": "VmSize:\t 2097152 kB\nVmData:\t 1048576 kB\n",
		"proc/self/limits": "Max data size             unlimited   unlimited   bytes\nMax address space         unlimited   unlimited   bytes\n",
	}
	for _, c := range []struct {
		files map[string]string
		want  Limit
	}{
		{nil, Limit{20 * gib, "a third of the machine's 60 GiB", 20 * gib}},
		{map[string]string{"proc/meminfo": "MemTotal: 62914560 kB\nMemAvailable: 4194304 kB\n"}, Limit{2 * gib, "what is left of the machine's 60 GiB", 20 * gib}},
		{map[string]string{"proc/meminfo": "MemTotal: 62914560 kB\nMemAvailable: 0 kB\n"}, Limit{Least, "what is left of the machine's 60 GiB", 20 * gib}},
		{map[string]string{"proc/self/limits": "Max data size   6442450944   unlimited   bytes\n"}, Limit{2 * gib, "a third of the process's data limit of 6.0 GiB", 2 * gib}},
		{map[string]string{"proc/self/limits": "Max address space   7516192768   unlimited   bytes\n"}, Limit{2 * gib, "a third of the process's address space of 7.0 GiB", 2 * gib}},
		{map[string]string{
			"proc/self/cgroup":             "0::/a/b\n",
			"sys/fs/cgroup/a/b/memory.max": "max\n",
			"sys/fs/cgroup/a/memory.max":   "10737418240\n",
			"sys/fs/cgroup/a/memory.stat":  "anon_thp 5\nanon 8589934592\nfile 999999999\nshmem 1073741824\n",
		}, Limit{gib + 512*mib, "what is left of the control group's 10 GiB", 10 * gib / 3}},
		{map[string]string{ // a container, which sees its own group as the top
			"proc/self/cgroup":                           "5:cpu:/x\n4:memory:/docker/x\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "6442450944\n",
		}, Limit{2 * gib, "a third of the control group's 6.0 GiB", 2 * gib}},
	} {
		all, root := maps.Clone(machine), fstest.MapFS{}
		maps.Copy(all, c.files)
		for name, content := range all {
			root[name] = &fstest.MapFile{Data: []byte(content)}
		}
		if got := Default(root, gib); got != c.want {
			t.Errorf("%q gave %+v, not %+v", c.files, got, c.want)
		}
	}
	if got := Default(os.DirFS("/"), 0); got.Bytes == math.MaxInt64 {
		t.Error("this machine has no limit")
	}
}
