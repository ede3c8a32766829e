package server

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"cellmend/internal/command"
	"cellmend/internal/sched"
	"cellmend/internal/simdb"
	"cellmend/internal/simdb/front"
)

const (
	// attachWait covers the moment between a client hearing of a new primary and
	// that primary's first entry reaching its quorum.
	attachWait = time.Second
	// A page of LOCALSCAN holds this many keys unless asked for another number.
	defaultScan = 1000
	maxScan     = 100_000
)

// backend is a database as one connection to its Redis port uses it. Each call takes the turn.
type backend struct {
	turns     *sched.Real
	db        *simdb.DB
	admission *admission
	shed      shedWrites
	ticks     *ticks
	turnstile turnstile
	// rests says that its last batch was small, and ran during ticks.
	rests bool
	// age is how long its latest requests had lain in the socket.
	age time.Duration
	// late says that answers were, after its last batch. Only then is an age worth a system call.
	late bool
}

// NoteAge implements front.Ager.
func (b *backend) NoteAge(conn front.Aged) {
	if b.age = 0; b.late {
		b.age = conn.Age()
	}
}

// Rest implements front.Rester.
func (b *backend) Rest(conn front.Muter) {
	if b.rests {
		b.rests = false
		_ = b.turns.Enter(func() { b.ticks.rest(&b.turnstile, conn) }) // after a stop, the next batch is told so
	}
}

// Do implements front.Backend.
func (b *backend) Do(requests []command.Request, replies []command.Reply, room *front.Room) {
	if err := b.turns.Enter(func() { b.do(requests, replies) }); err != nil {
		for i := range replies {
			replies[i] = command.Reply{Outcome: command.Unknown, Reason: err.Error()}
		}
	}
	for i := range replies {
		if replies[i].Found && !room.Keep(replies[i].Value) {
			replies[i] = front.NoRoom
		}
	}
}

// do runs as many of the requests as can be answered in time, and refuses the rest.
func (b *backend) do(requests []command.Request, replies []command.Reply) {
	n := 0
	for n < len(requests) && !b.shed.blocks(requests[n].ID) {
		n++
	}
	weight := weightOfAll(requests[:n])
	b.ticks.admit(&b.turnstile, weight)
	defer b.ticks.done(&b.turnstile)
	admitted := b.admission.admit(requests[:n], b.age)
	if n = admitted.n; n > 0 {
		b.db.DoAll(requests[:n], replies[:n])
		b.admission.done(admitted, replies[n-1].Outcome == command.Done)
	}
	b.rests, b.late = b.ticks.running && weight < fullWeight, b.admission.limit.Late()
	for i := n; i < len(requests); i++ {
		replies[i] = command.Reply{Outcome: command.Declined, Reason: "the primary has more requests than it can answer in time"}
		if id := requests[i].ID; id.Session != 0 {
			b.shed = shedWrites{id.Session, id.Seq}
		}
	}
}

// Command implements front.Backend.
func (b *backend) Command(out []byte, name string, args []string) (reply []byte, err error) {
	stopped := b.turns.Enter(func() { reply, err = b.command(out, name, args) })
	return reply, errors.Join(stopped, err)
}

func (b *backend) command(out []byte, name string, args []string) ([]byte, error) {
	switch name {
	case command.Attach:
		return b.attach(out, args)
	case "CONFIG":
		return b.config(out, args)
	case "INFO":
		return redcon.AppendBulkString(out, b.info()), nil
	case "LOCALGET", "LOCALSCAN", "LOCALDIGEST":
		if err := b.db.CheckLocal(); err != nil {
			return nil, err
		}
		return b.local(out, name, args)
	}
	return nil, front.ErrUnknownCommand
}

func (b *backend) attach(out []byte, args []string) ([]byte, error) {
	id := b.db.Status().GetIdentity()
	var wait time.Duration
	if len(args) == 3 && strings.EqualFold(args[2], command.AttachWait) {
		args, wait = args[:2], attachWait
	}
	if len(args) != 2 || args[0] != id.GetFleet() || args[1] != id.GetShard() {
		return nil, fmt.Errorf("this is a replica of shard %s in fleet %s", id.GetShard(), id.GetFleet())
	}
	reply := b.db.AwaitServing(wait)
	return command.AppendReply(out, command.IncrBy, &reply), nil
}

func (b *backend) config(out []byte, args []string) ([]byte, error) {
	switch {
	case len(args) == 3 && strings.EqualFold(args[0], "SET"):
		return redcon.AppendOK(out), b.db.Set(args[1], args[2])
	case len(args) == 2 && strings.EqualFold(args[0], "GET"):
		var pairs []string
		for _, s := range b.db.Settings() {
			match, err := path.Match(strings.ToLower(args[1]), s.Name)
			if err != nil {
				return nil, err
			}
			if match {
				pairs = append(pairs, s.Name, s.Value)
			}
		}
		return command.AppendWords(out, pairs...), nil
	}
	return nil, errors.New("the forms are CONFIG GET pattern and CONFIG SET name value")
}

func (b *backend) info() string {
	status, state, role := b.db.Status(), b.db.State(), "follower"
	if status.GetServing() {
		role = "primary"
	}
	var text strings.Builder
	line := func(name string, value any) { fmt.Fprintf(&text, "%s:%v\r\n", name, value) }
	text.WriteString("# Replication\r\n")
	line("role", role)
	line("term", status.GetToken().GetTerm())
	line("proven", simdb.YesNo(status.GetProven()))
	line("streaming", simdb.YesNo(status.GetStreaming()))
	line("durable_index", state.Durable.Index)
	line("applied_index", state.Applied)
	for _, s := range b.db.Settings() {
		line(s.Name, s.Value)
	}
	line("shard", status.GetIdentity().GetShard())
	line("replica", status.GetIdentity().GetReplica())
	line("disk", strings.ToLower(strings.TrimPrefix(status.GetDisk().String(), "DISK_")))
	line("keys", b.db.Keys())
	line("data_bytes", state.DataBytes)
	return text.String()
}

func (b *backend) local(out []byte, name string, args []string) ([]byte, error) {
	switch {
	case name == "LOCALGET" && len(args) == 1:
		reply := command.Reply{Outcome: command.Done}
		reply.Value, reply.Found = b.db.LocalGet(args[0])
		return command.AppendReply(out, command.Get, &reply), nil
	case name == "LOCALDIGEST" && len(args) == 0:
		keys := b.db.Keys()
		applied, sum := b.db.Digest()
		out = redcon.AppendInt(redcon.AppendUint(redcon.AppendArray(out, 3), applied), int64(keys))
		return redcon.AppendBulkString(out, fmt.Sprintf("%016x", sum)), nil
	case name == "LOCALSCAN" && (len(args) == 1 || len(args) == 2):
		args = append(args, strconv.Itoa(defaultScan))
		cursor, badCursor := strconv.Atoi(args[0])
		count, badCount := strconv.Atoi(args[1])
		if badCursor != nil || badCount != nil || cursor < 0 || count < 1 || count > maxScan {
			return nil, fmt.Errorf("a cursor is 0 or one that LOCALSCAN returned, and a count is from 1 to %d", maxScan)
		}
		next, pairs := b.db.Scan(cursor, count)
		return command.AppendWords(redcon.AppendBulkInt(redcon.AppendArray(out, 2), int64(next)), pairs...), nil
	}
	return nil, errors.New("the forms are LOCALGET key, LOCALSCAN cursor [count] and LOCALDIGEST")
}
