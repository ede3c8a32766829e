package cpu

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// lead is how many steps of niceness a process that goes first has over replicas. That is about nine times the weight.
//
// Linux weighs a process twice. Its threads' niceness counts within its cgroup. In the root cgroup, each
// session is a group of its own (an autogroup), and only the session's niceness counts against other sessions.
const lead = 10

// GoFirst puts this process ahead of ordinary ones, if it is allowed to: as root, or with a
// RLIMIT_NICE of 30. If not it changes nothing, and PutBehind makes up for that.
func GoFirst() { goAhead(lead) }

// GoForemost is GoFirst for a store, an agent or a host, which does little, and on which every repair waits. It goes as far ahead again
// of gateways and of replicas that are starting, if its RLIMIT_NICE is 40.
// With only their lead, a few hundred busy processes on its core cost it its leases.
func GoForemost() { goAhead(lead, 2*lead) }

// goAhead takes the last of some leads that it is allowed.
func goAhead(leads ...int) {
	if niceness() != 0 {
		return // whoever started it has chosen
	}
	for _, steps := range leads {
		// A thread takes its niceness from its maker, so a second pass finds any that the first was too late for.
		for range 2 {
			for _, id := range threads(os.Getpid()) {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, -steps) // it may not be allowed
			}
		}
	}
	if session, _ := unix.Getsid(0); session == os.Getpid() && niceness() != 0 { // a shell's session is left alone
		weighSession(os.Getpid(), niceness())
	}
}

// PutBehind puts a new child, which leads its own session, behind this process. That needs no privilege.
// The child of a process that has gone first is then an ordinary one.
func PutBehind(pid int) { Weigh(pid, stepsBehind()) }

// stepsBehind is how far behind this process an ordinary child belongs, and stepsToFirst one that goes first.
func stepsBehind() int  { return max(lead, -niceness()) }
func stepsToFirst() int { return stepsBehind() - lead }

// PutThreadsBehind is PutBehind for a child whose own children will each lead a session. A new session has an ordinary
// weight whatever its maker's was. So the child's is left ordinary too, or each of its children would outweigh it nine times.
func PutThreadsBehind(pid int) { weighThreads(pid, stepsBehind()) }

func weighThreads(pid, steps int) {
	_ = unix.Setpriority(unix.PRIO_PGRP, pid, niceness()+steps) // it may have exited
}

// Weigh puts a process that leads its own session so many steps of niceness behind this one. Moving it forward again may need the privilege that GoFirst does.
func Weigh(pid, steps int) {
	weighThreads(pid, steps)
	if own, grouped := sessionNiceness("self"); grouped {
		if now, _ := sessionNiceness(strconv.Itoa(pid)); now != min(own+steps, 19) {
			weighSession(pid, min(own+steps, 19))
		}
	}
}

func sessionNiceness(pid string) (nice int, grouped bool) {
	var group string
	text, _ := os.ReadFile("/proc/" + pid + "/autogroup") // a kernel that has none needs none weighed
	_, err := fmt.Sscanf(string(text), "%s nice %d", &group, &nice)
	return nice, err == nil
}

// Wanted returns how many threads of the whole machine have or want a processor now.
func Wanted() (threads int) {
	// The count is the word before the slash, as in "0.5 0.4 0.3 2/700 12345".
	text, _, _ := bytes.Cut(beginning("/proc/loadavg", make([]byte, headBytes)), []byte("/"))
	threads, _ = strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:])) // every kernel has it
	return threads
}

// Swamped returns a function that reports whether the whole machine has many such threads for each of its processors.
func Swamped() func() bool {
	const perProcessor = 5
	processors := sync.OnceValue(func() int {
		found, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // the pattern is well formed
		return max(len(found), runtime.NumCPU())
	})
	return func() bool { return Wanted() > perProcessor*processors() }
}

func niceness() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // it can't fail for the caller itself
	return 20 - priority
}

// weighSession sets the niceness of a process's session. The kernel takes ten such changes a second
// from ordinary users, for the whole machine, so it goes on in the background until its turn has come.
func weighSession(pid, nice int) {
	// An open file names one process for good.
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/autogroup", pid), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	go func() {
		defer file.Close()
		for {
			if _, err := unix.Write(int(file.Fd()), []byte(strconv.Itoa(nice))); !errors.Is(err, unix.EAGAIN) {
				return
			}
			time.Sleep(100*time.Millisecond + rand.N(time.Second))
		}
	}()
}

// PlaceShared weighs a new child that leads its own session, and does the work of many replicas. With the weight of one it would
// be the first to starve, so it goes first if this process could. Its own children become ordinary by FallBack.
func PlaceShared(pid int) {
	if niceness() < 0 {
		Weigh(pid, stepsToFirst())
	} else {
		PutThreadsBehind(pid)
	}
}

// FallBack makes a new child that leads a group of processes an ordinary one, if this process is ahead of those.
func FallBack(pid int) {
	if niceness() < 0 {
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, 0) // it may have exited
	}
}

// WeighServer is Weigh for a process of a server. It counts from an ordinary process if this one is ahead of those.
func WeighServer(pid, steps int) { Weigh(pid, steps+max(-niceness(), 0)) }
