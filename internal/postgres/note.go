package postgres

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/envelope"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// A primary's answers also depend on its machine's libraries and on what ALTER SYSTEM has set, and the log has
// neither. So it keeps a note of them in the catalog, as the comment on the tablespace pg_default, which no dump has.

const (
	noteKind envelope.Kind = "note"
	// The note is compared with the server every noteEvery, and as soon as a primary's settings have changed.
	noteEvery     = time.Second
	maxSuperseded = 256

	archiveNeverBegan = "ALTER SYSTEM had turned archive_mode on for an earlier primary, and it is off on this one: set it on every replica and roll, or run ALTER SYSTEM SET archive_mode = off here"

	readNote  = server.Briefly + "select shobj_description(1663, 'pg_tablespace'), " + librariesColumns
	writeNote = "set transaction read write; set local synchronous_commit = %s; " + server.Briefly + "comment on tablespace pg_default is '%s'"
)

// note is empty until a primary has written one.
type note struct {
	Libraries libraries `json:"libraries"`
	// Settings has a line for each, and Author is the directory of the replica that has them, if there are any.
	Settings []byte `json:"settings,omitempty"`
	Author   string `json:"author,omitempty"`
	// Superseded has the digests of the latest settings that a primary has had, and has changed or reset. Copies and failovers will have spread them.
	Superseded []string `json:"superseded,omitempty"`
	// Unarchived says that an earlier primary was told to archive, and that no later one has been told anything.
	Unarchived bool `json:"unarchived,omitempty"`
}

// notes returns the note that the catalog has, and the one that this replica would write.
func (e *Engine) notes(ctx context.Context) (last, own note, err error) {
	row, err := e.session.Row(ctx, readNote)
	if err != nil {
		return last, own, err
	}
	own.Libraries = libraries{C: row[1], ICU: row[2]}
	plain, err := noteKind.Open(row[0], e.secret())
	if err == nil {
		err = json.Unmarshal(plain, &last)
	} else if errors.Is(err, envelope.ErrForeign) {
		err = nil
	}
	return last, own, err
}

// secret is empty if the data has just been found damaged.
func (e *Engine) secret() string {
	if book := e.look().ledger; book != nil {
		return string(book.Secret)
	}
	return ""
}

// leaveNote has a primary's catalog hold its own note. A standby takes no client until it has replayed a new comment, so none is written needlessly.
func (e *Engine) leaveNote(ctx context.Context, last, own note, session *server.Session, commit string) error {
	file, err := e.home.ReadFile(overridesFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	settings := e.home.ParseOverrides(currentData, file)
	if own.Settings, own.Superseded = server.OverrideLines(settings), last.Superseded; len(settings) > 0 {
		own.Author = e.opts.Dir
	}
	had := e.home.ParseOverrides(currentData, last.Settings)
	wanted := last.Author != e.opts.Dir && slices.Contains([]string{"on", "always", "true", "yes", "1"}, strings.ToLower(had["archive_mode"]))
	own.Unarchived = (wanted || last.Unarchived) && settings["archive_mode"] == "" && e.archivesNothing(ctx)
	e.get(func() { e.health.unarchived = own.Unarchived })
	if own.Unarchived == last.Unarchived && own.Libraries == last.Libraries && own.Author == last.Author && bytes.Equal(own.Settings, last.Settings) {
		return nil
	}
	// ALTER SYSTEM always leaves a comment, so a file that is missing or empty has been lost, and resets nothing.
	for name, value := range had {
		if now, set := settings[name]; last.Author == e.opts.Dir && len(file) > 0 && (!set || now != value) {
			own.Superseded = append(own.Superseded, settingDigest(name, value))
		}
	}
	for name, value := range settings {
		digest := settingDigest(name, value)
		own.Superseded = slices.DeleteFunc(own.Superseded, func(old string) bool { return old == digest })
	}
	own.Superseded = own.Superseded[max(0, len(own.Superseded)-maxSuperseded):]
	plain, err := json.Marshal(own)
	text, unsealed := noteKind.Seal(plain, e.secret())
	if err := cmp.Or(err, unsealed); err != nil {
		return err
	}
	_, err = session.Row(ctx, fmt.Sprintf(writeNote, commit, text))
	return err
}

// takeOver is for a server that has just been promoted, and so has replayed the last note. A standby may have been chosen before it had.
func (e *Engine) takeOver(ctx context.Context, process *server.Process, waived bool) error {
	last, own, err := e.notes(ctx)
	if err == nil {
		e.judgeOrder(ctx, last.Libraries, own.Libraries, e.advance)
	}
	var misordered string
	if e.get(func() { misordered = e.health.order.why }); misordered != "" && !waived {
		return errors.New(misordered)
	}
	if err == nil && last.Author != e.opts.Dir {
		err = e.inheritOverrides(ctx, process, last)
	}
	if err == nil {
		err = e.leaveNote(ctx, last, own, e.session, "local") // the term's first confirmation covers it
	}
	if err != nil {
		e.opts.Log.Warn("the last primary's settings may not have been taken over", "error", err)
	}
	return nil
}

// keepNote keeps a primary's note up to date, and has a standby compare itself with that.
func (e *Engine) keepNote(ctx context.Context) {
	var due time.Time
	var noted []byte
	for sched.Rest(ctx, probeEvery) {
		var serving, standby bool
		e.get(func() {
			serving, standby = e.serving, e.ledger != nil && e.server.up && !e.leading && !e.ledger.Led
		})
		settings := noted
		if serving {
			settings, _ = e.home.ReadFile(overridesFile) // leaveNote says what is wrong with it
		}
		began := time.Now()
		if !serving && !standby || began.Before(due) && bytes.Equal(settings, noted) {
			continue
		}
		// What fails is tried again.
		if last, own, err := e.notes(ctx); err == nil && standby {
			e.judgeOrder(ctx, last.Libraries, own.Libraries, func() {})
		} else if err == nil {
			e.get(func() { e.health.order = order{} })
			// A commit that did not wait for its write quorum would hold every client's answers.
			session := e.home.NewSession()
			_ = e.leaveNote(ctx, last, own, session, "on")
			session.Close()
		}
		// Judging can take a login to each database.
		noted, due = settings, time.Now().Add(max(noteEvery, min(10*time.Since(began), blindCensusEvery)))
	}
}
