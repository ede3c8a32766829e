package mysql

import (
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// contents describes all that the tests' statements can change.
func (n *node) contents() string {
	n.t.Helper()
	var all []string
	for _, query := range []string{
		"show databases", "xa recover", "select user from mysql.user", "select user, db from mysql.db",
		"select routine_name from information_schema.routines where routine_schema = 'd'",
		"select trigger_name from information_schema.triggers where trigger_schema = 'd'",
	} {
		all = append(all, slices.Sorted(strings.FieldsSeq(n.ask(query)))...)
	}
	for table := range strings.FieldsSeq(n.ask("show tables from d")) {
		all = append(all, n.ask("show create table d.`"+table+"`"), n.ask("checksum table d.`"+table+"`"))
	}
	if !n.burnsNumbers {
		return strings.Join(all, "|")
	}
	return regexp.MustCompile(` AUTO_INCREMENT=\d+`).ReplaceAllString(strings.Join(all, "|"), "")
}

// burningNumbers is for a test that uses up AUTO_INCREMENT values without committing them, which moves only the primary's counter.
func (p *pair) burningNumbers() *pair {
	p.primary.burnsNumbers, p.follower.burnsNumbers = true, true
	return p
}

func (p *pair) expectAlike() {
	p.t.Helper()
	p.settle()
	if first, second := p.primary.contents(), p.follower.contents(); first != second {
		p.t.Fatalf("the primary has\n%s\nand its follower\n%s", first, second)
	}
}

// Each statement waits for its acknowledgement when the server is killed. The restart must undo it, and the log then apply it.
func TestAStatementWithNoQuorumIsUndoneAndCanBeApplied(t *testing.T) {
	t.Parallel()
	// What comes before a | is committed first.
	for name, statements := range map[string][]string{
		"rows": {
			"insert into d.t values (2, 2)",
			"create table d.big (id int primary key, b longblob) | insert into d.big values (1, repeat('x', 20000000))",
			"drop table d.big", "optimize table d.t", "truncate table d.t",
		},
		"tables": {
			"create table d.b (primary key (id)) select * from d.t", "alter table d.b add column w int, algorithm = instant",
			"alter table d.b add index (v), algorithm = inplace", "alter table d.b modify v bigint, algorithm = copy",
			"alter table d.b partition by hash (id) partitions 2", "rename table d.b to d.c",
		},
		"moves between databases": {
			"create database e; update d.t set v = 2 | rename table d.t to e.t",
			"create table d.t like e.t; insert into d.t values (7, 7) | rename table d.t to e.x, e.t to d.t, e.x to e.t",
			"alter table e.t partition by hash (id) partitions 2 | alter table e.t rename d.moved, algorithm = copy",
		},
		"catalog": {
			"create view d.w as select 1", "create procedure d.p() select 1", "create trigger d.g before insert on d.t for each row set new.v = 1",
			"create user u", "grant all on d.* to u",
		},
		"databases": {
			"create database e", "create database `kept-ü` | create database `odd-ü`", "create table `kept-ü`.t (id int primary key)",
			"create table e.t (id int primary key) | drop database e",
		},
		"xa": {
			"xa start 'x'; insert into d.t values (10, 0); xa end 'x'; xa prepare 'x'", "insert into d.t values (11, 0)", "xa commit 'x'",
			"xa start 'y'; insert into d.t values (12, 0); xa end 'y'; xa prepare 'y' | xa rollback 'y'",
			"xa start 'z'; insert into d.t values (13, 0); xa end 'z'; xa commit 'z' one phase",
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			for _, statement := range statements {
				t.Log(statement)
				if first, rest, found := strings.Cut(statement, "|"); found {
					p.primary.write(first)
					statement = rest
				}
				before := p.primary.contents()
				p.settle()
				committed, write := p.primary.State().End.Index, p.hold(statement)
				p.unlink()
				p.primary.do(p.primary.Yield)
				if <-write == nil {
					t.Fatal("it was acknowledged")
				}
				p.primary.do(func() error { return p.primary.Cut(committed) })
				if after := p.primary.contents(); after != before {
					t.Fatalf("it was not undone. Before it:\n%s\nAfter the restart:\n%s", before, after)
				}
				p.failOver()
				p.expectAlike()
			}
		})
	}
}

func TestAStatementWhoseGTIDIsForgottenIsNotAppliedAgain(t *testing.T) {
	p := newPair(t)
	p.primary.write("analyze table d.t; drop table if exists d.z; create table d.z (id int primary key); insert into d.z values (1)")
	p.primary.write("drop table if exists d.last")
	p.settle()
	for range 2 {
		p.failOver()
		p.expectAlike()
		p.follower.expect("select id from d.z", "1")
		p.follower.expect("select @@gtid_executed", p.primary.ask("select @@gtid_executed"))
	}
}

// ledger inserts rows from several clients, and remembers those that were acknowledged.
type ledger struct {
	next         atomic.Int64
	mu           sync.Mutex
	acknowledged []string
}

func (l *ledger) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.acknowledged)
}

// write returns once a hundred more rows are acknowledged, and goes on until stop. Another client repeats the other statements.
func (l *ledger) write(n *node, others ...string) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var clients sync.WaitGroup
	n.ask("select 1")
	admin, before := n.admin, l.count()
	for range 4 {
		clients.Go(func() {
			for ctx.Err() == nil {
				id := strconv.FormatInt(1+l.next.Add(1), 10)
				if admin.Do(ctx, "insert into d.t values ("+id+", 0)") != nil {
					time.Sleep(time.Millisecond)
					continue
				}
				l.mu.Lock()
				l.acknowledged = append(l.acknowledged, id)
				l.mu.Unlock()
			}
		})
	}
	clients.Go(func() {
		for len(others) > 0 && ctx.Err() == nil {
			_ = admin.Do(ctx, others[rand.IntN(len(others))]) // Some can't follow others.
		}
	})
	await(n.t, "writes are acknowledged", func() bool { return l.count() > before+100 })
	return func() { cancel(); clients.Wait() }
}

func (l *ledger) check(n *node) {
	n.t.Helper()
	has := slices.Sorted(strings.FieldsSeq(n.ask(rows)))
	for _, id := range l.acknowledged {
		if _, found := slices.BinarySearch(has, id); !found {
			n.t.Fatalf("the acknowledged row %s is missing", id)
		}
	}
}

func TestKillsAmidDDLAndAmidRecoveryLoseNothing(t *testing.T) {
	p := newPair(t, func(o *Options) { o.SegmentBytes = 16 << 10 })
	var book ledger
	for range 4 {
		stop := book.write(p.primary,
			"create table d.a (primary key (id)) select * from d.t", "drop table if exists d.a", "alter table d.a add index (v)",
			"alter table d.t force, algorithm = copy", "alter table d.t force, algorithm = inplace", "rename table d.a to d.b",
			"drop table d.b", "truncate table d.a", "analyze table d.t", "create database e", "drop database e")
		time.Sleep(rand.N(grace))
		p.unlink()
		both := []*node{p.primary, p.follower}
		for kill := range 3 {
			for _, n := range both {
				n.halt()
			}
			stop()
			for _, n := range both {
				n.start()
			}
			if kill < 2 {
				time.Sleep(rand.N(time.Second))
			}
		}
		p.failOver()
		book.check(p.primary)
		p.expectAlike()
	}
}
