package server

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// maxOutput is how many of the last lines of a command's output are kept.
	maxOutput = 3
	// failureLasts outlasts the archiver's longest pause between tries, which is a minute.
	failureLasts = 90 * time.Second
)

// labelled matches a line of the server's own, such as the STATEMENT that follows an entry.
var labelled = regexp.MustCompile(`\p{Lu}{4} ?:  `)

// archiveWords is what the log says of the archive's latest failure. The command writes to the same log, just before the server's entry.
type archiveWords struct {
	output  []string
	failure string
	at      time.Time
}

// hear takes a line that is no part of an entry.
func (a *archiveWords) hear(line string) {
	if line = strings.TrimSpace(line); line != "" && !labelled.MatchString(line) {
		a.output = append(a.output[max(0, len(a.output)+1-maxOutput):], strings.ToValidUTF8(line, "?"))
	}
}

func (a *archiveWords) note(entry *pgconn.PgError) {
	if strings.HasSuffix(entry.File, "_archive.c") {
		a.failure, a.at, a.output = strings.Join(slices.Insert(a.output, 0, entry.Message), ": "), time.Now(), nil
	}
}

// ArchiveFailure returns the server's and its command's own words for a recent failure to archive a file, or "".
func (p *Process) ArchiveFailure() string {
	p.words.mu.Lock()
	defer p.words.mu.Unlock()
	if time.Since(p.words.archiving.at) > failureLasts {
		return ""
	}
	return p.words.archiving.failure
}
