package server

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/wal"
)

// The SQLSTATEs that the guard acts on.
const (
	databaseMissing, databaseClosed = "3D000", "55000"
	tooManyConnections              = "53300"
	limitExceeded                   = "54000"
	noPrivilege                     = "42501"
	lockNotAvailable                = "55P03"
	cannotConnectNow                = "57P03"
	fileMissing                     = "58P01"
	// internalError is also that of any error that the server gives no other.
	internalError, dataCorrupted, indexCorrupted = "XX000", "XX001", "XX002"
)

func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains(codes, refusal.Code)
}

// Refusal returns the server's own error within err, unless there is none, or it only says that the server is starting.
func Refusal(err error) error {
	if said, ok := errors.AsType[*pgconn.PgError](err); ok && said.Code != cannotConnectNow && !Blocked(err) {
		return said
	}
	return nil
}

// storageSources are the server's source files that read its data or replay WAL into it.
var storageSources = regexp.MustCompile(`^(\w*xlog\w*|heapam|md|bufmgr|slru|multixact|relmapper|relcache|timeline|twophase|slot|origin|nbt\w+)\.c$`)

// BlamesData reports whether an error of the server's is evidence that its data is at fault: that the code which
// reads the data found some missing or wrong. The same SQLSTATEs come from a misspelt library, and from a control
// file that another build made.
func BlamesData(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && hasCode(failure, fileMissing, internalError, dataCorrupted, indexCorrupted) &&
		storageSources.MatchString(failure.File) && failure.Routine != "ReadControlFile"
}

// ErrLibraryLost marks a failed start whose settings are not to blame.
var ErrLibraryLost = errors.New("its machine has lost a library that the server ran with")

// BlamesLibrary reports whether a server ended because it could not load a library.
func BlamesLibrary(err error) bool {
	said, _ := errors.AsType[complaints](err)
	return slices.ContainsFunc(said, func(entry *pgconn.PgError) bool { return entry.File == "dfmgr.c" })
}

// FileRefused reports whether an error with the SQLSTATE of a missing privilege is the kernel's refusal of a file.
func FileRefused(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (storageSources.MatchString(failure.File) || slices.Contains([]string{"fd.c", "controldata_utils.c"}, failure.File))
}

const (
	// These bound what is kept of the log.
	maxLine, maxComplaints, maxAccused = 1 << 10, 4, 16
)

var (
	// A verbose entry is a line with a SQLSTATE, any details, and then where in the source it was made.
	// The words for the severity and the labels are in the server's language, so none is relied on.
	entryStart = regexp.MustCompile(`(\pL+) ?: {1,2}([0-9A-Z]{5}): (.*)$`)
	entryEnd   = regexp.MustCompile(`: {1,2}(\w+), (\w[\w-]*\.[cly]):\d+$`)
	// complainers make the entries that say what is wrong in a configuration file, and mourners those that say what ended a process.
	complainers = regexp.MustCompile(`^(ProcessConfigFile|ParseConfig|parse_and_validate_value|call_\w+_check_hook|set_config_)`)
	mourners    = []string{"LogChildExit", "pmdie", "process_pm_shutdown_request"}
	// commandSources make the entries that quote an archive's command, which may hold a key. They end only the archiver.
	commandSources = regexp.MustCompile(`^(\w+_archive|pgarch|percentrepl)\.c$`)
	// strayToken is the part of a configuration file that a syntax error quotes. It may be a secret, and viewers see these errors.
	strayToken = regexp.MustCompile(`, near token ".*`)
	// extensionValue is a refused value of an extension's setting, which may be one too. The server's own settings refuse no secret.
	extensionValue = regexp.MustCompile(`("\w+\.[\w.]+"): ".*`)
	// relationPath finds the main fork of a relation in a message.
	relationPath = regexp.MustCompile(`\b(global|base/\d+|pg_tblspc/\d+/\w+/\d+)/\d+\b`)
)

// lastWords keeps the latest complaints in a server's log.
type lastWords struct {
	mu      sync.Mutex
	line    []byte
	entry   *pgconn.PgError
	entries []*pgconn.PgError
	// accused has the files in which the server has met a bad page, and whether that was as it read one for use.
	// A base backup's word is weaker, since it reads pages while they are written.
	accused   map[wal.File]bool
	archiving archiveWords
	// onAccusal may be nil.
	onAccusal func()
}

func (w *lastWords) Write(log []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for piece := range bytes.Lines(log) {
		w.line = append(w.line, piece[:min(len(piece), maxLine-len(w.line))]...)
		if piece[len(piece)-1] == '\n' {
			w.take(strings.TrimSuffix(string(w.line), "\n"))
			w.line = w.line[:0]
		}
	}
	return len(log), nil
}

func (w *lastWords) take(line string) {
	if strings.HasPrefix(line, "\t") { // more of a message, which may be a client's text
		return
	}
	if w.entry != nil {
		if end := entryEnd.FindStringSubmatch(line); end != nil {
			w.entry.Routine, w.entry.File = end[1], end[2]
			w.accuse(w.entry)
			w.keep(w.entry)
			w.archiving.note(w.entry)
			w.entry = nil
			return
		}
	}
	if start := entryStart.FindStringSubmatch(line); start != nil {
		w.entry = &pgconn.PgError{Severity: start[1], Code: start[2], Message: strings.ToValidUTF8(start[3], "?")}
	} else if _, detail, found := strings.Cut(line, "DETAIL:  "); found && w.entry != nil {
		w.entry.Detail = strings.ToValidUTF8(detail, "?")
	} else if w.entry == nil {
		w.archiving.hear(line)
	}
}

func (w *lastWords) accuse(entry *pgconn.PgError) {
	failed := entry.File == "bufmgr.c" && entry.Code == dataCorrupted
	if !failed && entry.File != "basebackup.c" || len(w.accused) >= maxAccused {
		return
	}
	if file, ok := ParseFile(relationPath.FindString(entry.Message)); ok {
		if w.accused == nil {
			w.accused = map[wal.File]bool{}
		}
		if w.accused[file] = w.accused[file] || failed; w.onAccusal != nil {
			w.onAccusal()
		}
	}
}

// TakeAccused returns the files in which the server has logged a bad page since the last call, and whether it failed on that.
// A client's text can pass for such an entry, so it only says where to look.
func (p *Process) TakeAccused() (accused map[wal.File]bool) {
	p.words.mu.Lock()
	defer p.words.mu.Unlock()
	accused, p.words.accused = p.words.accused, nil
	return accused
}

// keep passes over news, and over the errors of clients' statements and logins, which say nothing of why a server ended.
func (w *lastWords) keep(entry *pgconn.PgError) {
	switch {
	case commandSources.MatchString(entry.File):
		return
	case slices.Contains(mourners, entry.Routine):
		entry.Detail = "" // it would be a client's statement
	case complainers.MatchString(entry.Routine) && entry.Severity != "ERROR" && entry.Code != "00000":
	case entry.Code < "02", entry.Severity == "ERROR", entry.Severity == "LOG", entry.Severity == "WARNING",
		strings.HasPrefix(entry.Code, "57"), strings.HasPrefix(entry.Code, "28"), strings.HasPrefix(entry.Code, "08"), entry.Code == tooManyConnections:
		return
	}
	w.entries = append(w.entries[max(0, len(w.entries)+1-maxComplaints):], entry)
}

// forget drops the log's entries so far, once the server has been seen to work after them.
func (w *lastWords) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.entries = nil
}

// err returns nil if there were no complaints.
func (w *lastWords) err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.entries) == 0 {
		return nil
	}
	return complaints(slices.Clone(w.entries))
}

// complaints are the entries in a log that say why a server ended.
type complaints []*pgconn.PgError

var processID = regexp.MustCompile(` \(PID \d+\)`)

// Error leaves out process IDs and repeats, so that its text is the same for two runs that fail in the same way.
func (c complaints) Error() string {
	var texts []string
	for _, entry := range c {
		text := strayToken.ReplaceAllString(processID.ReplaceAllString(entry.Message, ""), "")
		if entry.Detail != "" {
			text += " (" + entry.Detail + ")"
		}
		if text = extensionValue.ReplaceAllString(text, "$1"); !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, "; ")
}

// Unwrap gives the entry that blames the data, if one does.
func (c complaints) Unwrap() error {
	if i := slices.IndexFunc(c, func(entry *pgconn.PgError) bool { return BlamesData(entry) }); i >= 0 {
		return c[i]
	}
	return nil
}
