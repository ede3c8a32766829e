// Command tables compares three ways for a simdb replica to hold its keys: the Go
// map of version 0.1, the Pebble library, and the slabs that it uses now.
//
//	experiments/run tables -kind pebble -dir /var/tmp/pebble
//
// It is a module of its own, so that the product does not depend on Pebble. Like a
// replica it uses one processor. Pebble writes no log, since simdb has one.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"cellmend/internal/simdb/table"
)

// holder is what simdb's state machine needs.
type holder struct {
	set func(key, value []byte)
	get func(key []byte) (length int)
	// freeze is the part of a snapshot that no write can overlap.
	freeze func()
	// reopen is a restart, for a holder that need not load a snapshot.
	reopen func()
}

func slabs() holder {
	t := table.New()
	return holder{
		set:    t.Set,
		get:    func(key []byte) int { value, _ := t.Get(key); return len(value) },
		freeze: func() { t.View().Close() },
	}
}

func goMap() holder {
	type item struct{ key, value string }
	var items []item
	slots := map[string]int{}
	return holder{
		set: func(key, value []byte) {
			slot, found := slots[string(key)]
			if !found {
				slot, items = len(items), append(items, item{key: string(key)})
				slots[items[slot].key] = slot
			}
			items[slot].value = string(value)
		},
		get:    func(key []byte) int { return len(items[slots[string(key)]].value) },
		freeze: func() { runtime.KeepAlive(slices.Clone(items)) },
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func library(dir string) holder {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 1 << 30, ErrorIfExists: true}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db := must(pebble.Open(dir, options))
	return holder{
		set: func(key, value []byte) { check(db.Set(key, value, pebble.NoSync)) },
		get: func(key []byte) int {
			value, closer, err := db.Get(key)
			check(err)
			defer closer.Close()
			return len(value)
		},
		freeze: func() { check(db.NewSnapshot().Close()) },
		reopen: func() {
			check(errors.Join(db.Flush(), db.Close()))
			options.ErrorIfExists = false
			db = must(pebble.Open(dir, options))
		},
	}
}

func main() {
	kind := flag.String("kind", "slabs", "slabs, map or pebble")
	dir := flag.String("dir", "", "a new `directory` for Pebble")
	keys := flag.Int("keys", 20_000_000, "the number of keys, each of 9 bytes")
	valueBytes := flag.Int("value", 45, "the length of a value")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	open := map[string]func() holder{"slabs": slabs, "map": goMap, "pebble": func() holder { return library(*dir) }}[*kind]
	if open == nil || *keys < 10 || *kind == "pebble" && *dir == "" {
		log.Fatal("give -kind slabs, map or pebble, 10 keys or more, and for Pebble -dir")
	}
	h, value, buf := open(), make([]byte, *valueBytes), make([]byte, 0, 20)
	key := func(n int) []byte { return strconv.AppendInt(buf, int64(1e8+n*2_654_435_761%*keys), 10) }
	measure("idle", 1, func(int) {})
	measure("insert", *keys, func(n int) { h.set(key(n), value) })
	measure("read and write", *keys/10, func(n int) {
		if h.get(key(7*n)) != len(value) {
			log.Fatal("a value was lost")
		}
		h.set(key(7*n), value)
	})
	measure("freeze", 1, func(int) { h.freeze() })
	if h.reopen != nil {
		measure("flush, reopen", 1, func(int) { h.reopen() })
	}
}

// measure prints the CPU for each call, the longest wait for 100 calls, and the most memory so far.
func measure(name string, calls int, call func(n int)) {
	before, last, longest := cpu(), time.Now(), time.Duration(0)
	for n := range calls {
		if call(n); n%100 == 99 || n == calls-1 {
			longest, last = max(longest, time.Since(last)), time.Now()
		}
	}
	_, peak, _ := strings.Cut(string(must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	fmt.Printf("%-15s CPU %10v each, longest stall %8v, peak %s KiB\n", name, (cpu()-before)/time.Duration(calls), longest.Round(time.Millisecond/10), strings.Fields(peak)[0])
}

func cpu() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
