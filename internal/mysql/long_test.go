package mysql

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/mysql/home"
)

// longRows has 12 MB, so that any transaction which writes them all is long.
const longRows = "select n, 0, repeat(char(65 + n % 26), 100000) from d.numbers"

// withLongTables gives a pair the tables d.numbers, which has 120 rows, and d.big, which has none.
func (p *pair) withLongTables() *pair {
	p.primary.write(`create table d.numbers (n int primary key); create table d.big (id int primary key, k int, v longblob);
		insert into d.numbers with recursive s (n) as (select 1 union all select n + 1 from s where n < 120) select n from s`)
	p.settle()
	return p
}

// carryPiece gives the follower one piece of the primary's next entry, as its guard would. It returns the chunk to append after the last.
func (p *pair) carryPiece() (whole *api.Chunk, long bool, err error) {
	after, piece := p.follower.State().End.Index, []byte(nil)
	var size uint64
	err = p.primary.try(func() error {
		entry, err := p.primary.ReadLong(after)
		if entry == nil {
			return err
		}
		size, piece = entry.Size, make([]byte, min(1<<20, entry.Size-p.spooled.Load()))
		return entry.Read(piece, p.spooled.Load())
	})
	if limit := p.spoolLimit.Load(); err != nil || piece == nil || limit > 0 && p.spooled.Load() >= limit {
		return nil, piece != nil, err
	}
	whole = new(api.Chunk)
	err = p.follower.try(func() (err error) {
		whole.Data, err = p.follower.Spool(after, p.spooled.Load(), size, piece)
		return err
	})
	if p.spooled.Add(uint64(len(piece))) == size {
		p.spooled.Store(0)
	}
	return whole, true, err
}

// holdAmidPieces returns once the follower has a part of some statements' transaction, and is given no more.
func (p *pair) holdAmidPieces(statements string) <-chan error {
	p.t.Helper()
	p.spoolLimit.Store(3 << 20)
	done := p.primary.begin(statements)
	await(p.t, "some pieces have come", func() bool { return p.spooled.Load() >= p.spoolLimit.Load() })
	unanswered(p.t, done)
	p.unlink()
	p.spoolLimit.Store(0)
	return done
}

func TestLongTransactionsOfEveryKindReachAFollower(t *testing.T) {
	p := newPair(t).withLongTables()
	p.primary.write(`create table d.computed (id int primary key, at timestamp, v longblob, day date as (date(at)) stored, key (day));
		create table d.wide (id int primary key, v longblob, length int as (length(v)) stored)`)
	for _, statements := range []string{
		"insert into d.big " + longRows,
		"insert into d.big values (0, 0, repeat('x', 17 << 20))",
		"insert into d.wide (id, v) values (1, repeat('y', 5 << 20))",
		"set time_zone = '+11:00'; insert into d.computed (id, at, v) select n, '2030-01-01 05:00:00', repeat('z', 100000) from d.numbers",
		"xa start 'x'; update d.big set k = k + 1, v = repeat('w', 100000); xa end 'x'; xa prepare 'x'; xa commit 'x'",
		"create table d.other (primary key (id)) select * from d.big",
	} {
		must(t, p.primary.send(strings.Split(statements, "; ")...))
	}
	// The first is long only once it is unpacked, and the second both ways.
	p.primary.meddle("set global binlog_transaction_compression = on")
	must(t, p.primary.send("update d.big set k = k + 1", "insert into d.big select a.n * 1000 + b.n, 0, random_bytes(500) from d.numbers a, d.numbers b"))
	p.expectAlike()
	var long int
	for after := range p.follower.State().End.Index {
		entry, err := p.follower.currentLog().Long(after)
		if must(t, err); entry != nil {
			long++
		}
	}
	if long != 7 {
		t.Fatalf("only %d entries are long", long)
	}
	p.primary.write(allowReading)
	p.settle()
	if text := p.follower.readBinlog(); len(text) < 60<<20 {
		t.Fatalf("a reader of the binlog got only %d bytes", len(text))
	}
}

func TestALongTransactionIsWholeOrAbsentWhateverComesBetweenItsPieces(t *testing.T) {
	p := newPair(t).withLongTables()
	p.primary.write("insert into d.big " + longRows)
	expect := func(updates int) {
		t.Helper()
		p.expectAlike()
		p.follower.expect("select concat(count(*), ' ', min(k), ' ', max(k)) from d.big", fmt.Sprint("120 ", updates, " ", updates))
	}
	const update = "update d.big set k = k + 1"

	// The follower crashes, and takes all of the pieces again.
	done := p.holdAmidPieces(update)
	p.follower.halt()
	p.follower.start()
	p.link()
	must(t, <-done)
	expect(1)

	// The follower takes a copy, which has the whole transaction in its log and none of it in its tables.
	done = p.holdAmidPieces(update)
	p.follower.copyFrom(p.primary)
	p.link()
	must(t, <-done)
	expect(2)

	// The follower leads with only some of the pieces, and the old primary cuts the whole.
	done = p.holdAmidPieces(update)
	p.failOver()
	if err := <-done; err == nil {
		t.Fatal("a transaction that no follower had was acknowledged")
	}
	expect(2)
	await(t, "the pieces are deleted", func() bool { _, err := os.Stat(p.primary.home.Path(home.CurrentLog, "spool")); return err != nil })

	// The follower leads with all of them, before any was committed.
	done = p.hold(update)
	p.failOver()
	if err := <-done; err == nil {
		t.Fatal("a deposed primary has acknowledged a transaction")
	}
	expect(3)

	// The primary has spooled it in one term, and appends it in the next.
	p.unlink()
	written := p.primary.begin("do sleep(1); " + update)
	time.Sleep(grace)
	p.primary.do(p.primary.Suspend)
	end := p.primary.State().End
	await(t, "it is spooled", func() bool {
		info, err := os.Stat(p.primary.home.Path(home.CurrentLog, "spool"))
		return err == nil && info.Size() > 24_000_000
	})
	if unanswered(t, written); p.primary.State().End != end {
		t.Fatal("the log of a suspended primary has grown")
	}
	p.lead()
	must(t, <-written)
	expect(4)
}
