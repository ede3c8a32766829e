package screen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

var errOtherDialect = errors.New("the command must be read again in its session's dialect")

// maxFollowed bounds the procedures and prepared statements that one command is followed into. Check sees what lies beyond.
const maxFollowed = 1000

// walk goes through what one command would run, in order. It takes every branch of a procedure.
type walk struct {
	*Session
	ctx context.Context
	// asked is the session as it is before the command, or nil if nothing has needed that yet.
	asked *server.Client
	// assigned has the system variables that the command has set so far, and values the user's.
	assigned, values map[string]string
	followed         int
	// defined has the procedures that it has created so far. Redefines says that it may change any definition.
	defined   map[string]procedure
	redefines bool
	// created has the tables whose whole definitions it has.
	created     []string
	awaitedTurn bool
	// skips says that it may notice a lock on a row.
	skips bool
	stake stake
	// keys is what it may do with foreign keys, and computes says that it may run text which it does not show.
	keys     keyUse
	computes bool
	// mayToggle says that some such text is unknown, and so may set foreign_key_checks.
	mayToggle bool
	// routines has the names of those that it has created so far, and granted those that it needs from before.
	routines []string
	granted  []routine
	// dropsSchema says that it has dropped a database.
	dropsSchema bool
	// statements has all that it would run, and definitions those that define something, each in its pieces.
	statements  []syntax.Phrase
	definitions [][]syntax.Phrase
	// preparing has the texts of its PREPAREs.
	preparing []string
	// modeWithin is the sql_mode of the procedure that is running, unless that has set another.
	modeWithin *string
}

// scope is where a statement runs.
type scope struct {
	dialect syntax.Dialect
	// schema is its default, or "" for the one that the session had before the command.
	schema string
	// locals has the parameters and variables of a procedure, and callers the names of those that are running.
	locals  map[string]string
	callers []string
}

func newWalk(ctx context.Context, s *Session, asked *server.Client) *walk {
	return &walk{Session: s, ctx: ctx, asked: asked, assigned: map[string]string{}, values: map[string]string{}, defined: map[string]procedure{}}
}

func (w *walk) command(command Prepared) error {
	if err := w.judgeReading(command.Reading); err != nil {
		return err
	}
	text := command.Text
	w.fragile = false
	var in scope
	if w.asked != nil {
		in.dialect = dialectOf(*w.asked)
	} else if strings.ContainsAny(text, `"\`) || strings.ContainsFunc(text, isForeign) {
		client, err := w.settingsNow(w.ctx)
		if err != nil {
			return err
		}
		in.dialect = dialectOf(client)
	}
	w.screen.locked(func() { delete(w.screen.spelledOut, w.id) })
	err := w.text(in.dialect.Decode(text), in)
	if w.redefines {
		w.screen.procedures.forget()
	}
	if err != nil {
		return err
	}
	if err := w.judgeSettings(text, in.dialect); err != nil {
		return err
	}
	if err := w.awaitStake(w.ctx, w.stake); err != nil {
		return err
	}
	if err := w.findGranted(); err != nil {
		return err
	}
	if err := w.awaitKeys(); err != nil || !w.skips {
		return err
	}
	return w.awaitRowLocks(w.ctx)
}

// client returns the session as it will be at the present statement.
func (w *walk) client() (server.Client, error) {
	if w.asked == nil {
		asked, err := w.screen.forPort.Client(w.ctx, w.id)
		if err != nil {
			return asked, unchecked(err)
		}
		if w.asked = &asked; dialectOf(asked) != (syntax.Dialect{}) {
			return asked, errOtherDialect
		}
	}
	client := *w.asked
	client.Own = maps.Clone(client.Own)
	for name, value := range w.assigned {
		if variable, found := strings.CutPrefix(value, earlierValue); found {
			var err error
			if value, err = w.screen.forPort.UserVariable(w.ctx, w.id, variable); err != nil {
				return client, unchecked(err)
			}
		}
		if value = strings.Replace(value, earlierMode, w.asked.Own[name], 1); strings.EqualFold(value, "default") {
			value = client.Global[name]
		}
		if _, exists := client.Own[name]; exists {
			client.Own[name] = value
		}
	}
	w.screen.locked(func() { w.screen.foreseen[w.id] = client })
	return client, nil
}

func (w *walk) text(text string, in scope) error {
	statements := slices.Collect(in.dialect.Statements(text))
	for i := 0; i < len(statements); i++ {
		if err := w.statement(statements[i], &in); err != nil {
			return err
		}
		if definesProgram(statements[i]) {
			pieces := statements[i:][:1+bodyLength(statements[i+1:])]
			if _, name, found := pieces[0].Cut("procedure"); found && pieces[0][0].Is("create") {
				w.defined[lowerName(name.Skip("if", "not", "exists"))] = readProcedure(pieces, in.dialect)
			}
			w.definitions, i = append(w.definitions, pieces), i+len(pieces)-1
		}
	}
	return nil
}

func (w *walk) statement(statement syntax.Phrase, in *scope) error {
	verb, rest := statement.At(0), statement.From(1)
	if statement.At(len(statement)-1).Kind == syntax.Unclosed {
		if _, err := w.client(); err != nil {
			return err
		}
	}
	w.fragile = w.fragile || !isAtomic(statement, *in)
	w.stake.note(statement)
	w.redefines = w.redefines || verb.Is("create", "alter", "drop") && !rest.At(0).Is("temporary") && in.callers == nil
	// What a procedure sets is counted with its CALL.
	if !definesProgram(statement) && (in.callers == nil || !verb.Is("set")) {
		if w.statements = append(w.statements, statement); defines(statement) {
			w.definitions = append(w.definitions, []syntax.Phrase{statement})
		}
	}
	if err := w.judgeRespelled(statement); err != nil {
		return err
	}
	if err := w.judgeAccounts(statement, *in); err != nil {
		return err
	}
	if changesAccounts(statement) {
		w.takeTurn()
	}
	b, builds := buildOf(statement)
	switch {
	case w.follower && verb.Is("analyze", "optimize", "repair", "xa") && !rest.At(0).Is("recover"):
		return fmt.Errorf("a read-only server may log %s as a transaction of its own: send it to the primary", strings.ToUpper(verb.Text))
	case verb.Is("grant", "revoke"):
		return w.judgeGrant(statement)
	case builds:
		return w.build(b, *in)
	case verb.Is("xa"):
		w.noteBranch(statement, in.dialect)
	case definesProgram(statement):
		return nil
	case verb.Is("use"):
		in.schema = rest.At(0).Text
	case verb.Is("prepare"):
		return w.prepare(rest.At(0).Lower(), rest.From(2), *in)
	case verb.Is("execute"):
		return w.execute(w.prepared[rest.At(0).Lower()], *in)
	case verb.Is("call"):
		return w.call(rest, *in)
	case verb.Is("set"):
		w.set(rest, *in)
	case verb.Is("create", "drop"):
		w.noteTemporary(verb, rest)
	default:
		w.forgetAssigned(statement, *in)
	}
	return nil
}

func (w *walk) noteTemporary(verb syntax.Token, rest syntax.Phrase) {
	names := rest.Skip("temporary").From(1).Skip("if", "not", "exists")
	switch {
	case !rest.Skip("temporary").At(0).Is("table", "tables"):
	case verb.Is("drop"):
		for _, name := range names.List() {
			delete(w.temporary, lowerName(name))
		}
	case rest.At(0).Is("temporary"):
		keep(w.temporary, lowerName(names), true)
	}
}

func lowerName(phrase syntax.Phrase) string {
	_, name, _ := phrase.Name()
	return strings.Clone(strings.ToLower(name))
}

func (w *walk) build(b build, in scope) error {
	switch temporary := len(b.sources) == 1 && w.temporary[strings.ToLower(b.sources[0].Name)]; {
	case temporary && b.like:
		return errLikeTemporary
	case temporary, w.follower:
		// Nothing of it is logged.
		if _, name, found := b.definition.Cut("rename"); found {
			keep(w.temporary, lowerName(name.Skip("to", "as")), temporary)
		}
		return nil
	case b.repairsUnlogged:
		return errors.New("a REPAIR may move rows between partitions, so followers must run it too: leave out LOCAL or NO_WRITE_TO_BINLOG")
	case b.namesDocumentID():
		// Check lets such a table be made, since only a write to it does harm, and the port refuses that.
		return errDocumentIDs
	case b.importsFile():
		return errors.New("followers would not get an imported tablespace's file: load the rows with SQL")
	}
	client, err := w.client()
	if err != nil {
		return err
	}
	if client.Schema = cmp.Or(in.schema, client.Schema); b.query != nil {
		if err := w.judgeCopy(b, client); err != nil {
			return err
		}
	}
	if b.creates != "" && !b.like {
		w.created = append(w.created, b.creates)
		w.screen.locked(func() { w.screen.spelledOut[w.id] = w.created })
	}
	return b.judge(client, func(table binlog.Table) (server.Shape, error) {
		w.takeTurn()
		return w.screen.askShape(w.ctx, table)
	})
}

// judgeCopy foresees what the server will write for a CREATE TABLE ... SELECT: its own definitions, and those of the columns that it names.
func (w *walk) judgeCopy(b build, client server.Client) error {
	names := b.query.Names()
	columns, err := w.screen.forPort.Columns(w.ctx, append(names, strings.ToLower(client.Schema)))
	if err != nil {
		return unchecked(err)
	}
	parts := slices.Clone(names)
	// A string among the selected values may name its column.
	selected, _, _ := b.query.Cut("from")
	for _, token := range selected {
		parts = append(parts, token.Text)
	}
	every, rounds := false, b.hasLongFloat()
	for i, token := range b.query {
		every = every || token.Is("table") || token.Is("*") && !b.query.At(i-1).Is("(")
	}
	for _, column := range columns {
		if every || slices.Contains(names, strings.ToLower(column.Name)) {
			parts = append(parts, column.Name, column.Type, column.Default, column.Comment)
			rounds = rounds || strings.HasPrefix(column.Type, "float") && digitsOf(column.Default) >= floatDigits
		}
	}
	if rounds {
		return errors.New("followers would round the default of a FLOAT column: " + createFirst)
	}
	return judgeRewritten(strings.NewReplacer("\n", `\n`, "\r", `\r`, "\x00", `\0`).Replace(strings.Join(parts, " ")), client)
}
