package screen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// standing is what is known of one session's settings. No value in it comes from a statement's text. The Screen's mu guards it.
type standing struct {
	// client is as the server described the session, or nil if anything may have changed that since.
	client *server.Client
	// doubted has the settings that may have been set since its transaction began.
	doubted settings
	// vouched has those that the transaction was let read while they were in no doubt. Zone is the one that it had then.
	vouched settings
	zone    string
	// modes has those of the stored programs that the transaction may have run.
	modes modeSet
	// unsettled has those that a SET of its own has named since the session was as earlier has it. They are in doubt only if they have changed.
	unsettled settings
	earlier   *server.Client
	// branch says that it may be an XA transaction.
	branch bool
}

// vouch lets the transaction read some settings, unless followers might read other values.
func (st *standing) vouch(read settings, client server.Client) error {
	own, doubted := client.Own[zoneVariable], st.doubted|st.unsettled
	if st.vouched&zone != 0 && own != st.zone {
		doubted |= zone
	}
	if st.modes&^modeOf(client.Own[modeVariable]) != 0 {
		doubted |= settingNamed(modeVariable)
	}
	const reads = "it may reach a generated column, an index or a check that reads "
	switch unusual := read & unusualIn(client); {
	case read&searched != 0 && st.branch:
		return errors.New("an XA transaction may not write a table that has no primary key, since followers' searches there would wait for its locks: " +
			"add a primary key")
	case read&doubted != 0:
		return fmt.Errorf(reads+"%s, which the same command or transaction may set: "+
			"set that only in a command of its own before the transaction, and in no hint or stored program", (read & doubted).first().name)
	case unusual&zone != 0:
		return fmt.Errorf(reads+"%s, and %s may be another on each host: give an offset", zoneVariable, hostZone)
	case unusual&signs != 0:
		return fmt.Errorf(reads+"%s, which followers lack: take it out of this session's %s, or declare it", signsFlag, modeVariable)
	case unusual != 0:
		return fmt.Errorf(reads+"%[1]s, and followers lack this session's value: run SET %[1]s = %[2]s first", unusual.first().name, unusual.first().literal())
	}
	if st.vouched |= read; read&zone != 0 {
		st.zone = own
	}
	return nil
}

func (s *Screen) askSettings(ctx context.Context, id uint32) (server.Client, error) {
	names := []string{"character_set_client"}
	for _, setting := range allSettings() {
		names = append(names, setting.name)
	}
	return s.forCheck.Variables(ctx, id, names)
}

// mentionsSetting reports whether a text has any word by which it could change what askSettings gives.
func mentionsSetting(text string) bool {
	sets := false
	for word := range wordsOf(text) {
		switch word {
		case "set", "set_var":
			sets = true
		case "names", "char", "character", "charset", "character_set_client":
			if sets {
				return true
			}
		default:
			if sets && settingNamed(word) != 0 {
				return true
			}
		}
	}
	return false
}

// settingsNow describes the session as it is before its present command.
func (s *Session) settingsNow(ctx context.Context) (server.Client, error) {
	if known := s.standing.client; known != nil {
		return *known, nil
	}
	client, err := askApart(ctx, s.screen, nil, func(ctx context.Context) (server.Client, error) { return s.screen.askSettings(ctx, s.id) })
	if err != nil {
		return client, unchecked(err)
	}
	s.screen.locked(func() { s.standing.client = &client })
	return client, nil
}

// matters leaves out what can't on this server. A follower's clients write nothing, so they compute nothing in their zones.
// A cascade matters only if foreign_key_checks may change within its statement.
func (s *Session) matters(e effect) effect {
	if s.follower {
		e.reads, e.hazards = e.reads&^carried, 0
	}
	e.hazards, e.keys = e.hazards&refused, keyUse{}
	e.cascades = e.cascades && e.sets&keyChecksAmid != 0 && !s.follower
	e.sets &^= keyChecks | keyChecksAmid
	return e
}

// judgeSettings refuses a command that may compute a table's expressions with other settings than followers will.
func (w *walk) judgeSettings(text string, dialect syntax.Dialect) error {
	reach, err := w.screen.reachAfter(w.ctx, text, w.definitions)
	if err != nil {
		return err
	}
	next, forgets := *w.standing, mentionsSetting(text)
	if err := w.settle(&next); err != nil {
		return err
	}
	next.doubted |= hintedIn(text, dialect)
	texts := w.texts.with(w.preparing, dialect)
	// A dump begins by setting a zone, which raises no doubt if the session turns out to have that already.
	var zones []string
	wrote, branched := w.wrote, false
	for _, statement := range w.statements {
		verb, e := statement.At(0), w.effectOf(statement, reach, texts)
		w.skips = w.skips || e.skips || e.executes
		if e.cascades && w.effectOf(writesIn(statement), reach, texts).cascades {
			return errKeyChecks
		}
		if err := e.hazards.refusal(); err != nil {
			return err
		}
		if e.reads&documentIDs != 0 && w.effectOf(writesIn(statement), reach, texts).reads&documentIDs != 0 {
			return errDocumentIDs
		}
		e.reads &^= documentIDs
		if branched = branched || verb.Is("call", "execute"); len(statement) > 0 && (!verb.Is("set", "use", "unlock") || e.modes != 0) {
			wrote = branched || !defines(statement)
		}
		if verb.Is("xa") && statement.At(1).Is("start", "begin", "end") {
			next.branch = branched || !statement[1].Is("end")
		}
		texts.called = texts.called || verb.Is("call") && e.executes
		next.doubted, next.modes, forgets = next.doubted|e.sets, next.modes|e.modes, forgets || e.sets != 0 || e.executes
		for target, expression := range statement.Assignments() {
			named := settingNamed(target.SessionVariable())
			switch forgets = forgets || named != 0; {
			case len(w.statements) == 1 && e == effect{}:
				if err := w.setAlone(&next, named&^unharmedBy(expression, wrote)); err != nil {
					return err
				}
			case named == zone && len(expression) == 1 && expression[0].Kind == syntax.String:
				zones = append(zones, dialect.Value(expression[0]))
			default:
				next.doubted |= named &^ unharmedBy(expression, wrote)
			}
		}
		if e.reads == 0 {
			continue
		}
		client, err := w.settingsNow(w.ctx)
		if err != nil {
			return err
		}
		if zones = slices.DeleteFunc(zones, func(given string) bool { return given == client.Own[zoneVariable] }); len(zones) > 0 {
			next.doubted |= zone
		}
		if err := next.vouch(e.reads, client); err != nil {
			return err
		}
	}
	if len(zones) > 0 {
		next.doubted |= zone
	}
	if next.client = w.standing.client; forgets {
		next.client = nil
	}
	w.screen.locked(func() { *w.standing, w.texts = next, texts })
	w.foreseeKeys(text, reach)
	return nil
}

// setAlone notes a command that does nothing but set some settings. The log has those of a transaction's first write, so it may come before any.
func (w *walk) setAlone(st *standing, named settings) error {
	if st.doubted |= named &^ carried; !w.wrote || named&carried == 0 {
		return nil
	}
	earlier, err := w.settingsNow(w.ctx)
	st.unsettled, st.earlier = st.unsettled|named&carried, &earlier
	return err
}

// settle asks the server what such a command has changed.
func (w *walk) settle(st *standing) error {
	if st.unsettled == 0 {
		return nil
	}
	now, err := w.settingsNow(w.ctx)
	st.doubted |= st.unsettled & settingsWhere(func(s setting) bool { return now.Own[s.name] != st.earlier.Own[s.name] })
	st.unsettled, st.earlier = 0, nil
	return err
}

// unharmedBy returns the settings that stay in no doubt when sql_mode is set to an expression.
// The log has the mode of a transaction's first write, so that may be set before any.
func unharmedBy(expression syntax.Phrase, wrote bool) (unharmed settings) {
	if !wrote {
		unharmed = mode | padding
	}
	if len(expression) == 1 && expression[0].Kind != syntax.Variable && !strings.Contains(strings.ToUpper(expression[0].Text), signsFlag) {
		unharmed |= signs
	}
	return unharmed
}

func (w *walk) effectOf(statement syntax.Phrase, reach *reach, texts preparedTexts) effect {
	verb := statement.At(0)
	if verb.Is("drop", "use", "deallocate") {
		return effect{}
	}
	b, _ := buildOf(statement)
	e := reach.effectOf(keysIn(statement), b.query != nil)
	switch {
	case e.executes || verb.Is(Unknown):
		e = e.with(texts.effect(reach)).with(effect{reads: reach.any.reads, hazards: reach.any.hazards})
	case verb.Is("prepare", "execute"):
		e = e.with(texts.effect(reach))
	}
	for _, kind := range []settings{searched, documentIDs} {
		if e.reads&kind != 0 && !w.mayWriteTo(kind, statement, reach) {
			e.reads &^= kind
		}
	}
	return w.matters(e)
}

// CheckRows says why followers might compute other values for the rows of a transaction in the binlog, whose session must still be waiting
// for the commit. It returns the time zone that they must be given, or "" if none matters.
//
// The port has vouched for nearly all. This is left with a table that got its expression while the write was on its way, and with
// text that a command has computed. Only then does it ask the server, within timed.
func (s *Screen) CheckRows(id uint32, contents binlog.Contents, timed func(func(context.Context) error) error) (string, error) {
	var st standing
	s.locked(func() {
		if known := cmp.Or(s.standings[id], s.departed[id]); known != nil {
			st = *known
		}
	})
	var read settings
	for change := range contents.Changes() {
		read |= s.atlas.readsOf(change.Table.Name) &^ (searched | documentIDs)
	}
	// What was set only after the transaction had read it says nothing of the rows.
	if read &^= st.vouched & (st.doubted | st.unsettled | settingNamed(modeVariable)); read == 0 {
		return st.zone, nil
	}
	if st.client == nil {
		st.client = new(server.Client)
		err := timed(func(ctx context.Context) (err error) {
			*st.client, err = askApart(ctx, s, s.lookout, func(ctx context.Context) (server.Client, error) { return s.askSettings(ctx, id) })
			return err
		})
		if err != nil && read&^st.vouched == 0 {
			return st.zone, nil
		} else if err != nil {
			return "", unchecked(err)
		}
	}
	err := st.vouch(read, *st.client)
	return st.zone, err
}
