// Package serverlog keeps a PostgreSQL server's log, with each line's client.
//
// The server sees every client as local, since each comes through its guard's port. The port knows
// the address of each session's process, and a line names its process, so the two are joined here.
package serverlog

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"strconv"
	"sync"
	"time"

	"cellmend/internal/postgres/port"
)

const (
	// lastWords is how long a process may go on logging after its session has ended.
	lastWords = 10 * time.Second
	// maxWaiting bounds the logins that have yet to be written, while the log's disk stalls.
	maxWaiting = 4096
	// maxLine is how much of a line goes into one record. A longer one takes several.
	maxLine = 64 << 10
)

// Log is safe for concurrent use.
type Log struct {
	to *slog.Logger
	// logins is nil unless they are recorded too.
	logins chan port.Login

	mu      sync.Mutex
	clients map[uint32]*string
	// dropped counts the logins that could not wait to be written.
	dropped int
	writing sync.WaitGroup
}

// New returns a Log of the lines that it reads from a server. With logins, it also records each login and each refusal.
func New(lines io.Reader, to *slog.Logger, logins bool) *Log {
	l := &Log{to: to, clients: map[uint32]*string{}}
	if logins {
		l.logins = make(chan port.Login, maxWaiting)
		waiting := l.logins
		l.writing.Go(func() { l.writeLogins(waiting) })
	}
	l.writing.Go(func() { l.writeLines(lines) })
	return l
}

// Close returns once the server's lines have ended, and all is written.
func (l *Log) Close() {
	l.mu.Lock()
	if l.logins != nil {
		close(l.logins)
		l.logins = nil
	}
	l.mu.Unlock()
	l.writing.Wait()
}

// Watch implements port.LoginWatcher.
func (l *Log) Watch(login port.Login) (ended func()) {
	addr := login.Client.Addr.String()
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case l.logins <- login:
	default:
		l.dropped++
	}
	if login.Refusal != nil {
		return func() {}
	}
	l.clients[login.PID] = &addr
	return func() {
		time.AfterFunc(lastWords, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.clients[login.PID] == &addr { // another session may have the number by now
				delete(l.clients, login.PID)
			}
		})
	}
}

func (l *Log) writeLogins(logins <-chan port.Login) {
	for login := range logins {
		c := login.Client
		who := []any{"client", c.Addr.String(), "tls", c.TLS != nil, "user", c.Parameters["user"], "database", c.Parameters["database"]}
		if c.Shown != nil && len(c.Shown.Chain) > 0 {
			cert := c.Shown.Chain[0]
			who = append(who, "certificate", fmt.Sprintf("%.200s, serial %.64s", cert.Subject, cert.SerialNumber.Text(16)))
		}
		if login.Refusal != nil {
			l.to.Warn("refused", append(who, "error", login.Refusal.Error())...)
		} else {
			l.to.Info("session", append(who, "pid", login.PID)...)
		}
		l.mu.Lock()
		dropped := l.dropped
		l.dropped = 0
		l.mu.Unlock()
		if dropped > 0 {
			l.to.Error("logins are missing here, since the log could not keep up", "logins", dropped)
		}
	}
}

func (l *Log) writeLines(from io.Reader) {
	// A message begins with log_line_prefix, whose default has the process in brackets. Its later lines begin with a tab.
	process := regexp.MustCompile(`^[^\[\t]*\[(\d+)\]`)
	var client *string
	for lines, continues := bufio.NewReaderSize(from, maxLine), false; ; {
		line, cut, err := lines.ReadLine()
		if err != nil {
			return
		}
		if !continues && (len(line) == 0 || line[0] != '\t') {
			client = nil
			if match := process.FindSubmatch(line); match != nil {
				pid, _ := strconv.ParseUint(string(match[1]), 10, 32) // one that is too large is no session's
				l.mu.Lock()
				client = l.clients[uint32(pid)]
				l.mu.Unlock()
			}
		}
		if continues = cut; client == nil {
			l.to.Info("server", "line", string(line))
		} else {
			l.to.Info("server", "line", string(line), "client", *client)
		}
	}
}
