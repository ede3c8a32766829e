package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"cellmend/internal/cpu"
	"cellmend/internal/host"
	"cellmend/internal/node"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

const (
	// logTail is how much of a log is searched for last words. A panic's stacks come after them.
	logTail = 256 << 10
	maxExit = 500
)

// machine is the real host.Machine.
type machine struct {
	sched  sched.Scheduler
	layout host.Layout
	// exits holds the words for each replica whose latest run this process saw end.
	exits    sync.Map
	bookings bookings
}

func (m *machine) Progress(id string) (count uint64) {
	m.sched.Outside(func() { count = replica.Progress(m.layout.WitnessPath(id)) })
	return count
}

func (m *machine) ProcessorUse(id string) (counts cpu.Counts) {
	m.sched.Outside(func() {
		if owner, _ := pid(m.layout, id); owner > 0 { // one that can't be found is excused nothing
			// The kernel counts only for a whole node, and what a crowded one has run for was its other guards' time.
			if seat := node.ReadSeat(m.layout.WitnessPath(id)); seat.In(owner) && seat.Node.Crowded() {
				counts = cpu.Counts{Runnable: true}
			} else {
				counts = cpu.Of(owner)
			}
		}
	})
	return counts
}

func (m *machine) totals() (totals cpu.Totals, err error) {
	m.sched.Outside(func() {
		totals, err = cpu.TotalsFor(0)
		totals = withLabsTheft(totals)
	})
	return totals, err
}

// Exit has only the log to go by for a run that an earlier host started, or that was in a node.
func (m *machine) Exit(id string) (words string) {
	if seen, ok := m.exits.Load(id); ok {
		words, _ = seen.(string)
	} else {
		m.sched.Outside(func() {
			if seat := node.ReadSeat(m.layout.WitnessPath(id)); seat.Taken {
				seat.Settle(id)
				words = seat.Why
			} else {
				words = lastWords(m.layout.LogFile(id), 0)
			}
		})
	}
	return strings.ToValidUTF8(words[:min(len(words), maxExit)], "")
}

func (m *machine) Bindable(addr string) (free bool) {
	m.sched.Outside(func() {
		impatient, cancel := context.WithCancel(context.Background())
		cancel()
		listener, err := replica.Listen(impatient, addr)
		if free = !errors.Is(err, syscall.EADDRINUSE); err == nil {
			_ = listener.Close() // it took no connection
		}
	})
	return free
}

// lastWords returns the error that a log ends with, if it does, from an offset on.
// The replica logs JSON, so any other line is what its program said as it ended.
func lastWords(path string, from int64) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	if from > size { // the log was emptied
		from = 0
	}
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(from, size-logTail), logTail)) // what could be read will do
	var words string
	// A power cut can leave zeros in the place of lines.
	for _, line := range slices.Backward(strings.FieldsFunc(string(tail), func(r rune) bool { return r == '\n' || r == 0 })) {
		var entry struct{ Level, Msg, Error string }
		switch {
		case json.Unmarshal([]byte(line), &entry) == nil:
			if words == "" && entry.Level == "ERROR" {
				words = joinWords(entry.Msg, entry.Error)
			}
			return words
		case strings.HasPrefix(line, "panic: "), strings.HasPrefix(line, "fatal error: "):
			return line
		case words == "":
			words = strings.TrimSpace(line)
		}
	}
	return words
}

func joinWords(first, second string) string {
	if second == "" {
		return first
	}
	return first + ": " + second
}
