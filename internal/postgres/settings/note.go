package settings

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/envelope"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// A primary's overrides are read every overridesEvery, for edits by hand. The note is read when they change, and otherwise
	// every noteEvery, or up to noteAtLeastEvery where the comparison of libraries is slow.
	overridesEvery, noteEvery, noteAtLeastEvery = 100 * time.Millisecond, time.Second, 10 * time.Second

	readNote = server.Briefly + "select shobj_description(1663, 'pg_tablespace'), "
	// The commit does not wait in the server, where commits may be held until an ALTER SYSTEM has put the archive right.
	writeNote = "set transaction read write; set local synchronous_commit = local; " + server.Briefly +
		"comment on tablespace pg_default is '%s'"
)

var errNoteUnread = errors.New("the shard's note of its settings can't be read")

// Libraries has the versions of those that sort text. One is empty if the catalog has no collation to ask about.
type Libraries struct {
	C   string `json:"c,omitempty"`
	ICU string `json:"icu,omitempty"`
}

// note is what a primary's answers depend on beside its data. It is the encrypted comment on the
// tablespace pg_default, which no dump has. It is empty until a primary has written one.
type note struct {
	Libraries Libraries `json:"libraries"`
	// Settings has a line for each override.
	Settings []byte `json:"settings,omitempty"`
	// Former has a Digest for each setting that a primary has changed or reset, of the last value that it replaced.
	// One that is not among the Settings has been reset, which outranks the old value that a successor may have.
	Former []string `json:"superseded,omitempty"`
	// Author is the replica that wrote the note, if that has either of those.
	Author string `json:"author,omitempty"`
	// Unarchived says that an earlier primary was told to archive, and that this one neither does nor has been told not to.
	Unarchived bool `json:"unarchived,omitempty"`
}

// Digest names a setting's value without giving it away.
func Digest(name, value string) string {
	return fmt.Sprintf("%s=%x", name, sha256.Sum256([]byte(value)))
}

func (n note) former() map[string]string {
	digests := map[string]string{}
	for _, digest := range n.Former {
		name, _, _ := strings.Cut(digest, "=")
		digests[name] = digest
	}
	return digests
}

// readNote returns the note that the catalog has, and this machine's libraries.
func (k *Keeper) readNote(ctx context.Context, session *server.Session) (last note, own Libraries, err error) {
	row, err := session.Row(ctx, readNote+k.opts.LibraryColumns)
	if err != nil {
		return last, own, err
	}
	plain, err := envelope.Note.Open(row[0], k.opts.Replica.Snapshot().Secret)
	if err == nil {
		err = json.Unmarshal(plain, &last)
	} else if errors.Is(err, envelope.ErrForeign) {
		err = nil
	}
	return last, Libraries{C: row[1], ICU: row[2]}, err
}

// Noted returns the overrides and the libraries of the last primary whose note this replica has, and its own libraries.
func (k *Keeper) Noted(ctx context.Context) (overrides map[string]string, primary, own Libraries, err error) {
	last, own, err := k.readNote(ctx, k.opts.Session)
	return k.home.ParseOverrides(k.opts.Data, last.Settings), last.Libraries, own, err
}

// Replicate waits until the next primary is sure to have all that ALTER SYSTEM has done here so far. It comes before that
// statement's answer. On a standby it does nothing, since the statement there changes only that replica.
func (k *Keeper) Replicate(ctx context.Context) error {
	if err := ctx.Err(); err != nil || !k.opts.Replica.Snapshot().Leading {
		return err
	}
	session := k.home.NewSession()
	defer session.Close()
	file, _ := k.read(k.overrides) // updateNote fails on a file that can't be read
	k.noteChanges()
	err := k.updateNote(ctx, session)
	for (server.Blocked(err) || server.Full(err)) && sched.Rest(ctx, overridesEvery) {
		err = k.updateNote(ctx, session)
	}
	if err != nil {
		k.opts.Log.Warn("ALTER SYSTEM is not acknowledged, since the next primary might lack its change", "error", err)
		return err
	}
	k.leftOut.Store(nil)
	if err := k.opts.Replica.AwaitQuorum(ctx); err != nil {
		return err
	}
	return k.noteAcknowledged(file)
}

// updateNote has a primary's catalog hold its own note. It overwrites the last primary's only once that has been taken over.
func (k *Keeper) updateNote(ctx context.Context, session *server.Session) error {
	select {
	case k.noting <- struct{}{}:
		defer func() { <-k.noting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	last, libraries, err := k.readNote(ctx, session)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoteUnread, err)
	}
	if k.owed != nil {
		err = k.settle(ctx, last)
	}
	if err != nil {
		return err
	}
	k.noteChanges()
	own, err := k.draftNote(ctx, last)
	if own.Libraries = libraries; err != nil {
		return err
	}
	k.unarchived.Store(own.Unarchived)
	// A standby takes no client until it has replayed a new comment, so none is written needlessly.
	if own.same(last) {
		return nil
	}
	text, err := envelope.Note.Seal(own.encode(), k.opts.Replica.Snapshot().Secret)
	if err == nil {
		_, err = session.Row(ctx, fmt.Sprintf(writeNote, text))
	}
	return err
}

// draftNote returns the note that is to follow the last, but for its libraries.
func (k *Keeper) draftNote(ctx context.Context, last note) (own note, err error) {
	file, err := k.read(k.overrides)
	if err != nil {
		return own, err
	}
	has, had := k.home.ParseOverrides(k.opts.Data, file), k.home.ParseOverrides(k.opts.Data, last.Settings)
	wroteLast, former := last.Author == k.opts.Author(), last.former()
	// ALTER SYSTEM always leaves a comment, so a file that is missing or empty has been lost, and resets nothing.
	if wroteLast && len(file) > 0 {
		for name, value := range had {
			if now, set := has[name]; !set || now != value {
				former[name] = Digest(name, value)
			}
		}
	}
	own.Settings, own.Former = server.OverrideLines(has), slices.Sorted(maps.Values(former))
	if len(has)+len(former) > 0 {
		own.Author = k.opts.Author()
	}
	const mode = "archive_mode"
	wanted := last.Unarchived || !wroteLast && enables(had[mode])
	own.Unarchived = wanted && enables(cmp.Or(has[mode], "on")) && k.archivesNothing(ctx)
	return own, nil
}

func enables(archiveMode string) bool {
	return slices.Contains([]string{"on", "always", "true", "yes", "1"}, strings.ToLower(archiveMode))
}

func (k *Keeper) archivesNothing(ctx context.Context) bool {
	row, err := k.opts.Session.Row(ctx, "show archive_mode")
	return err == nil && row[0] == "off"
}

// Unarchived reports whether ALTER SYSTEM had turned archive_mode on for an earlier primary, and it is still off on this one.
func (k *Keeper) Unarchived() bool { return k.unarchived.Load() }

// watchNote keeps a primary's note up to date, and has a standby compare its libraries with the note's.
func (k *Keeper) watchNote(ctx context.Context) {
	var due time.Time
	var noted []byte
	rounds := k.home.Lull.Rounds(server.NoteLoop, server.SettingsChanged|server.CatalogChanged)
	for settled := false; rounds.Rest(ctx, overridesEvery, settled); {
		now, overrides, began := k.opts.Replica.Snapshot(), noted, time.Now()
		if now.Serving {
			overrides, _ = k.read(k.overrides) // updateNote fails on a file that can't be read
		}
		// Nothing else notes an ALTER SYSTEM whose client has left, on a primary that is cut off or can't read its note.
		if !now.Serving || !bytes.Equal(overrides, noted) {
			k.noteChanges()
		}
		if settled = !now.Serving && !now.Standby; settled || began.Before(due) && bytes.Equal(overrides, noted) {
			continue
		}
		// What fails is tried again. Where the libraries differ, a new index in any database may make that matter.
		if last, own, err := k.readNote(ctx, k.opts.Session); err == nil && now.Standby {
			k.opts.Replica.CompareLibraries(ctx, last.Libraries, own)
			settled = last.Libraries == own
		} else if err == nil {
			k.opts.Replica.CompareLibraries(ctx, own, own)
			settled = k.refreshNote(ctx, last, own, overrides)
		}
		noted, due = overrides, time.Now().Add(max(noteEvery, min(10*time.Since(began), noteAtLeastEvery)))
	}
}

// refreshNote is updateNote, with no login unless there is something to write. The write has a session of its own since it waits for the disk.
// overrides is the file as it was just before.
func (k *Keeper) refreshNote(ctx context.Context, last note, libraries Libraries, overrides []byte) (wasCurrent bool) {
	own, err := k.draftNote(ctx, last)
	if own.Libraries = libraries; err != nil || own.same(last) && k.Debt.state.Load() == paid {
		k.unarchived.Store(last.Unarchived)
		return err == nil && k.acknowledgeEdits(ctx, overrides)
	}
	session := k.home.NewSession()
	defer session.Close()
	err = k.updateNote(ctx, session)
	k.opts.Replica.Changed() // that may have paid the debt
	if err == nil {
		k.acknowledgeEdits(ctx, overrides)
	}
	return false
}

func (n note) same(other note) bool { return bytes.Equal(n.encode(), other.encode()) }

func (n note) encode() []byte {
	plain, _ := json.Marshal(n) // plain fields can't fail
	return plain
}
