package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"cellmend/internal/mysql/binlog"
)

// ErrDamaged means that a server's own files are wrong.
var ErrDamaged = errors.New("the server's files are damaged")

// words is a server's log, as it is written.
type words struct {
	// log and news may be nil. News is signalled by each line that may mean a change of role or settings.
	log  *slog.Logger
	news chan struct{}
	// diskFull may be nil too. AwaitsRoom says that a thread which commits or applies has gone to sleep on a full disk.
	diskFull   func()
	awaitsRoom atomic.Bool
	// partial is the beginning of a line.
	partial []byte

	mu sync.Mutex
	// failures are its first few errors since forget, and damage is the first that blames its files.
	failures []string
	damage   string
	// corrupt says that it has found more than that a file is missing.
	corrupt bool
	// wrongIndex says that it has missed a row in an index.
	wrongIndex bool
	// branches counts the prepared XA transactions that its recovery has found. Ready says that this has ended.
	branches int
	ready    bool
	// upgrading says that it has begun to bring its system tables up to its version, and has not finished.
	upgrading bool
	// excused has the tables in which a deletion may find no row, as the server names them.
	excused map[string]bool
}

const maxLine, maxFailures = 4 << 10, 3

func (w *words) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		w.partial = append(w.partial, line[:min(len(line), maxLine-len(w.partial))]...)
		if bytes.HasSuffix(line, []byte("\n")) {
			w.hear(strings.TrimSpace(string(w.partial)))
			w.partial = w.partial[:0]
		}
	}
	return len(p), nil
}

// hear takes one line: a time, a thread, [level] [code] [subsystem], and the text.
func (w *words) hear(line string) {
	level, code, subsystem, text := "", "", "", line
	if fields := strings.SplitN(line, " ", 6); len(fields) == 6 && strings.HasPrefix(fields[3], "[MY-") {
		level, code, subsystem, text = fields[2], strings.Trim(fields[3], "[]"), fields[4], fields[5]
	}
	if text == "" || slices.Contains(strings.Fields(expectedCodes), code) {
		return
	}
	w.hearOfRoom(text)
	w.mu.Lock()
	if w.ready = w.ready || code == readyCode; code == branchesCode {
		_, _ = fmt.Sscanf(text, "Found %d", &w.branches) // Other words count as none.
	}
	if code == upgradeCode {
		w.upgrading = strings.HasSuffix(text, "started.")
	}
	passedOver := level == "[Warning]" && strings.Contains(text, "Could not execute ") && strings.Contains(text, "Error_code: 1032;")
	_, table, _ := strings.Cut(text, "Delete_rows event on table ")
	if table, _, _ = strings.Cut(table, "; "); passedOver && w.excused[table] {
		w.mu.Unlock()
		return
	}
	// A wrong index alone may be on every replica. One that has brought the server down comes back with it, perhaps beside wrong rows.
	w.wrongIndex = w.wrongIndex || strings.HasPrefix(text, "Record in index ") && strings.Contains(text, " was not found on ")
	blamesFiles := passedOver || w.wrongIndex && code == assertionCode || slices.Contains(strings.Fields(damageCodes), code)
	if level == "[ERROR]" && len(w.failures) < maxFailures {
		w.failures = append(w.failures, WithoutValues(text))
	}
	if blamesFiles && w.damage == "" {
		w.damage = text
	}
	w.corrupt = w.corrupt || blamesFiles && code != missingCode
	w.mu.Unlock()
	if blamesFiles || subsystem == "[Repl]" || level == "[System]" {
		select {
		case w.news <- struct{}{}:
		default:
		}
	}
	if w.log != nil && level != "[Note]" {
		w.log.Info("the server says", "severity", strings.Trim(level, "[]"), "code", code, "text", text)
	}
}

func (w *words) hearOfRoom(text string) {
	says := func(words string) bool { return strings.Contains(text, words) }
	if w.diskFull != nil && slices.ContainsFunc([]string{"No space left", "quota exceeded", "error number 28", "error number 122", " is full"}, says) {
		w.diskFull()
	}
	if strings.HasPrefix(text, "Disk is full writing") && (says("/binlog.") || says("/relay.")) {
		w.awaitsRoom.Store(true)
	}
}

const (
	// expectedCodes come with every start: its steps, and that it has no UUID, TLS or keys, and is given accounts and a source.
	expectedCodes = "MY-011069 MY-011070 MY-015015 MY-015590 MY-010075 MY-013576 MY-013577 MY-013595 MY-010069 MY-010284 " +
		"MY-011810 MY-010235 MY-010897 MY-014002"
	// damageCodes are those of a missing tablespace, of a page or a header that fails its check, and of a page that is newer than the redo log.
	damageCodes   = missingCode + " MY-011906 MY-011971"
	missingCode   = "MY-012351"
	assertionCode = "MY-013183"

	branchesCode, readyCode, upgradeCode = "MY-010225", "MY-010931", "MY-013381"
)

// refusedValue finds a setting's value in the server's refusal of it. The groups are what stays.
var refusedValue = regexp.MustCompile(`(?s)(unknown variable '[^=']*=).*(')|(to the value of ').*(')|(setting value ').*(' to ')|(\(value ').*('\))`)

// WithoutValues hides the settings' values in one of the server's errors. Any of them may be a secret, and viewers see these errors.
func WithoutValues(text string) string {
	return refusedValue.ReplaceAllString(text, "$1$3$5$7(hidden)$2$4$6$8")
}

// explain adds the server's own errors to the reason that it ended.
func (w *words) explain(ended error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.failures) == 0 {
		return fmt.Errorf("mysqld: %w", ended)
	}
	return fmt.Errorf("mysqld: %w: %s", ended, strings.Join(w.failures, " "))
}

// blameFiles marks as damage the failure of a start, if the server has put it down to its files and not to its machine or its settings.
// It is not for a server that has had clients, since the names of their tables are among its words.
func blameFiles(failure error) error {
	const files = `corrupt|checksum|missing|could not find any file|valid data directory|is in the future|zero bytes|` +
		`different size|no such file|(not|neither) found|does not exist|only read|too small|create redo log files`
	const others = `unknown (variable|option)|shared library|permission|memory|space left|is full|too many open`
	words := strings.ToLower(failure.Error())
	if regexp.MustCompile(files).MatchString(words) && !regexp.MustCompile(others).MatchString(words) {
		return fmt.Errorf("%w: %w", ErrDamaged, failure)
	}
	return failure
}

// blameLocks marks as damage the failure of a start whose upgrade has waited for a lock. A transaction that was prepared on the IdleTable
// gets its lock back at each start, and nothing can end it before the upgrade has. So only a copy brings the replica back.
func (w *words) blameLocks(failure error, stoodStill bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.upgrading && (stoodStill || strings.Contains(failure.Error(), "Lock wait timeout")) {
		return fmt.Errorf("%w: their upgrade waits for a transaction that was left prepared: %w", ErrDamaged, failure)
	}
	return failure
}

func (w *words) excuse(tables []binlog.Table) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.excused == nil {
		w.excused = map[string]bool{}
	}
	for _, table := range tables {
		w.excused[table.String()] = true
	}
}

func (w *words) recovery() (branches int, ended bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.branches, w.ready
}

func (w *words) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures = nil
}

func (w *words) onlyMissesFiles() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.damage != "" && !w.corrupt
}

func (w *words) damaged() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.damage == "" {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrDamaged, w.damage)
}
